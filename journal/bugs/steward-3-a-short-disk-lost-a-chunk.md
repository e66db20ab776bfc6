# steward-3: a short disk could not make a spoiled chunk again

**Found by** a test of the operator's tools from outside.

**How it showed.** With under 1 GiB free, one bit of a new chunk was wrong at every member. Nobody made the chunk again. The archive took no further seal, the write log was never trimmed, and the disk filled.

**Cause.** On a short disk, pruning ignored unread and doubted chunks. The next cut removed the checkpoint before the chunk, from which alone it can be made again. That saved one checkpoint's changes, and cost the whole write log.

**Fix.** One function lists the checkpoints that a remake could need, and they stay on any disk. Reading the rule for its kind found two more holes, which a roomy disk had too:

- Only the first doubted chunk kept its checkpoint. Once that chunk was mended, trimming could pass the only way to a second one.
- The list of unread chunks is in memory. After a restart, the cutter could prune before trimming had read the last run's chunks. The checkpoints that a start finds now stay until it has.

Each unread chunk now keeps only the checkpoint before it, where the oldest used to keep all later ones.
We did not make a short disk read each chunk in full before its seal. That would delay seals just when trimming waits for them, and would not help a chunk that is found spoiled later.


**Tests.** `short_disks.rs` in the replica's tests.

**Cost.** A short or full disk holds one more checkpoint's changes for each chunk that is unread or in doubt.

**If that checkpoint is gone all the same,** as in a folder that `a2ceeff6` has left, the member now starts from its archive's checkpoint, or from genesis, and replays the archived chunks up to the spoiled one. That can be long, so it follows the rules for lost state: members take turns, a quorum of the others must vote, and only a start that repair has asked for does it.
The test is `w17_a_chunk_is_made_again_although_the_checkpoint_before_it_is_gone`. Its archive has no checkpoint yet, so it replays from genesis.
