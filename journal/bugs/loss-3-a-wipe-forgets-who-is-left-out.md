# loss-3: a wipe forgets who is left out

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it showed.** In version 5, three members went on without the fourth. One of them was wiped and rebuilt. The fourth then returned, halted the network, and gave a void receipt.

**Cause.** The names were only in the data folder. The manual also did not say that the amendment which ends the epoch needs an order to go without that member.

**Fix.** The archive has a copy, with a keyed checksum, and a folder that is rebuilt takes it up. That costs one read at such a start.
A restore still lost them, until [recovery-3](recovery-3-a-restore-forgets-who-is-left-out.md).

**Test.** `losses::h11_before_version_6_a_member_stays_left_out_through_wipes_and_gives_no_void_receipt`.
