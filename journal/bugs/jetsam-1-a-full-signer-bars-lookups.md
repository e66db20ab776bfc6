# jetsam-1: a signer whose disk is full makes lookups fail

**Found by** a test of [the fix of flotsam-1](flotsam-1-a-signer-that-restarts-misses-the-commit.md) from outside, on real processes. That fix caused it.

**How it shows.** The signer's disk fills, and an election or a restart follows. A lookup of ten paid ids and one expired id then gives 503, and no receipt. `submit` gets no verdict for the expired order. The validator's log says nothing.

**Cause.** "Expired" is withheld while the signer lacks a commit (S15), and that was an error of the whole lookup. Each failed attempt also left an empty file in `signer.commits`. Those count towards the 4,096, so in the end they would have pushed out every true commit.

**Fix.**

- Only that id is `behind`. That holds too if the signer is away.
- The signer keeps 4 MiB in `signer.reserve`, and gives up as much of it as a commit needs. A write that needs none refills it.
- A failed write leaves no file.
- The validator warns once a commit has waited 3 s.

**Left.** With the reserve used up, or with a signer of `a2ceeff6`, that member still gives no verdict "expired", since a loss could undo it. The old signer still loses its connection at each attempt, in the end once a minute. Another program on a full disk can take the room that the reserve gives up.

**Tests.** `s15_an_expired_order_that_waits_for_the_signer_bars_no_other_lookup`, `s15_a_full_disk_takes_commits_until_the_reserve_is_used_up` and `s15_a_commit_that_cannot_be_written_leaves_no_file`. On a full tmpfs, the first case now gives all receipts and the verdict. With the reserve emptied too, it gives the receipts and the warning.

**Cost.** 4 MiB at each signer, and one `fallocate` for each commit that it keeps.
