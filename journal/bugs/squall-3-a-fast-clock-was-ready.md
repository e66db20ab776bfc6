# squall-3: a validator whose clock was an hour fast called itself ready

**Found by** the tests, after the fix of [squall-2](squall-2-a-slow-disk-and-a-crash.md). No release has it.

**Cause.** That fix lets a commit that looks old count as fresh if a quorum has shown none beyond it. To a fast clock every commit looks old, and the rule that it replaced had been all that kept such a validator from taking transfers.

**Fix.** The exception holds only while the pings of f+1 peers look no older than twice the allowed skew. A slow disk delays no ping, so it is still borne.

**Test.** `t1_a_validator_that_started_in_the_future_serves_without_a_restart_once_its_clock_is_right`, which failed without it.

**Checked by a non-author,** by reading. It cannot bring squall-2 back: a stable quorum has f+1 peers whose pings look at most a skew and 175 ms old, whatever their disks do. Nor can f liars alone vouch for a fast clock.
**One hole is left:** a peer counts as sharing the clock until its first ping of the epoch has come. So just after a handover a fast clock may say `ready` for about 5 s. Reads and receipts still rest on C9 and H11.
