# unloss-3: the member that held the blocks did not vote for their new proof

**Found by** an attempt from outside to break the fix of [rescue-1](rescue-1-held-blocks-go-with-their-commit.md).

**How it showed.** With one member left out, no proof was made, however often the members ran together. Only `--even-held` was left, which undoes the payments.

**Cause.** S12 lets a member vote only until its first pledge. The holder's roll call waited only for what the others showed, which was nothing, so it pledged at once. In all our runs the wiped members had been a quorum by themselves.
We first suspected the fetching of batches, since the others' folders stayed smaller.

**Fix.** The roll call also waits until the member's own final blocks have their batches (S11). The others waited for those anyway.

**Test.** `s12_no_payment_held_in_full_is_dropped_if_another_member_is_left_out`.

**Cost.** None.
