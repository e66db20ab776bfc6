# storage-1: full disks and then a restart of all halted the network for good

**Seen** on four nodes whose disks were nearly full for 100 blocks: afterwards all stayed at `starting, at block 8`.

**Cause.** Such a disk refuses commits and takes votes. The final blocks were then only in the voting logs, each with gaps. Ordering stopped
fetching at a lag of 64 blocks and forgot blocks at 256, and left them to catch-up, which reads only the main log.

**Fix.** Until a validator has committed the highest block of its voting log, it fetches at any lag, and forgets none of those blocks. It also takes
every commit certificate from its voting log and not only the newest. So the stretch is committed a few blocks at a time, and no reply
grows too large (outages-5). A validator whose disk refuses commits no longer says that it is whole, so `/safe-to-stop` answers 503.

**Tests:** `p6_blocks_that_are_only_in_the_voting_logs_are_committed_after_a_restart_of_all`, with 100 and 1,000 blocks, and
`c7_a_validator_whose_disk_refuses_commits_is_no_copy`.

**Cost:** none in normal running. We did not shorten the stretch: C2 still ends it at 250,000 blocks, and a lower bound would stop deadlines from passing.
