# warden-7: a change of keys took a move back

**Found by** a test of the operator's tools from outside.

**How it showed.** A change of keys was drafted while the member's move was pending, and submitted after it. Both said "In force", and the network then published the old addresses.

**Cause.** A change holds the member's whole entry. The draft copied the entry in force, and took the number after the pending change.

**Fix.** The draft is refused until it names each address that the pending change alters.
Copying the pending entry would have been shorter. But another change is also how a member withdraws a mistyped address, and that would then have kept the mistake.

**Test.** `a_change_does_not_silently_take_back_a_pending_move`.
