# jetsam-2: a restart forgets the commit that a full signer lacks

**Found by** a test of [the fix of flotsam-1](flotsam-1-a-signer-that-restarts-misses-the-commit.md) from outside, on real processes.

**How it shows.** Two signers' disks are full at the election that replaces a block. Their validators are restarted 60 blocks later, the disks get room, and both call an order expired. After a loss without the third member, the order is paid.

**Cause.** The commits that waited for the signer were only in memory, 64 at most, and a start looks back on 48 blocks. Both limits assumed that such a member does not vote. One whose signer is full does.

**Fix (S15).** A commit that is refused, or has waited 0.1 s, goes to `unkept-commits` in the data folder at the next tick, and a start sends those again. They have the signer's own limits, so only those are dropped that it would drop. And the signer now has [a reserve](jetsam-1-a-full-signer-bars-lookups.md). [The options](../commits-that-the-signers-keep.md#a-signer-whose-disk-is-full).

**Left, as part of ebb-3.** [Rejections do not wait for the signer](jetsam-3-a-rejection-does-not-wait-for-the-signer.md). By reading, a member still forgets a commit if it stops before that tick, which is within 0.35 s, and has taken 48 more blocks by then. Damage to the file costs the commits from there on.

**Tests.** `s15_a_commit_that_the_signer_lacks_outlasts_a_restart`, `s15_as_many_commits_outlast_a_restart_as_the_signer_would_keep` and `s15_a_damaged_file_gives_only_the_commits_before_the_damage`. The first case now pays no expired order, also with the reserves emptied.

**Cost.** None while the signer answers in time. Otherwise the file is written anew and synced for each further commit, off the votes' path. It and the memory can reach 64 MiB. Not timed.
