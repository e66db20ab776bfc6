# jetsam-3: a rejection does not wait for the signer

**Found by** a test of [the fix of flotsam-1](flotsam-1-a-signer-that-restarts-misses-the-commit.md) from outside, on real processes.

**How it shows.** Two signers' disks are full at the election that replaces a block. An order of that block gets a receipt for "insufficient funds". After a loss without the third member, it is paid.

**Cause.** Only "expired" waits until the signer has the commit. The data folder's copy is no help, since the loss takes it.

**Fix, in part.** The signer takes the room from [its reserve](jetsam-1-a-full-signer-bars-lookups.md). The first case now pays no rejected order.

**Left, as part of ebb-3.** With the reserves emptied, the same case paid one of three rejected orders. A block's results are signed together, so making a rejection wait would hold up payments' receipts whenever too many signers are full. That was not built. Nor was a signer that deletes its oldest commits for room, which may be needed too.

**Tests.** `s15_a_full_disk_takes_commits_until_the_reserve_is_used_up`. `s15_a_replaced_block_pays_nothing_although_the_signers_could_keep_no_commit` is marked. It shows that the replaced block runs, with an order that was refused as late in place of a rejected one.

**Cost.** That of the reserve.
