# relapse-1: a restored member without peers gives undone receipts

**Found by** an attempt from outside to break the fixes of tally-1 and keeper-2.

**How it shows.** In version 6, after the epoch of an accepted loss has ended, a member comes back with data from before the loss, and reaches no peer. It calls an undone transfer applied, as a member that was left out does in losses-1.

**Ways to it.** A backup with its mark did so before those fixes. An older folder beside an archive from before the loss is new with 88c053df, and a backup whose mark is lost with 20bdeec0.

**Why those fixes stay.** The first way takes fewer faults than the new ones. Without them, a plain restore halts the network, and a sound member is told to discard its history.

**Fix.** [No look-up without witnesses](../witnesses.md), and a member that has seen no new commit since its start is none.

**Test.** `h11_two_members_that_hear_only_each_other_give_nothing_void`.
