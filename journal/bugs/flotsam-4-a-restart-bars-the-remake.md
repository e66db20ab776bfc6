# flotsam-4: a restart bars the remake from the archive's checkpoint

**Found by** a test of the fix of [steward-3](steward-3-a-short-disk-lost-a-chunk.md) from outside, on a folder of `a2ceeff6`.

**How it shows.** That release has noted a spoiled chunk, and has pruned the checkpoint before it. After the upgrade, nobody makes the chunk again.

**Cause.** A start goes back to the archive only if repair has asked for that. But repair took every file that was lost at the start for one that the start had tried.

**Fix.** It no longer does so for a chunk that the start had no way to, and was not asked for.

**Test.** `w17_so_it_is_if_the_damage_was_noted_before_a_restart`.

**Left,** by reading. If over 32 MB of chunks follow the archive's checkpoint, the replay waits until a quorum of the others votes. So a lone validator never makes such a chunk again.
