# brink-4: with f down, a lagging member keeps a client from finding the end of the log

**Found by** a search for what else takes a quorum, after [brink-1](brink-1-slow-member-stops-reads-and-references.md).

**How it showed.** `log` gave its records, and then failed where it should end.

**Cause.** An empty page has no proof, so a client believes it only from a quorum. A member that had not executed the present could not give one.
It went by its peers' signatures on results, and a block without transfers has none. So once the load ended, it could not even name a height, and no balance was confirmed until it had caught up.

**Fix.** A laggard asks its peers how far they have executed, and where the log ends there (C13). Once f+1 have reached the height that a quorum named, the (f+1)th lowest of their ends is at or beyond an honest one's.
It gives an empty page from there on. Released clients need no change. [The design](../a-lag-without-a-wall.md) has the rest.

**Test.** `c9_balances_are_confirmed_with_f_down_while_a_member_does_not_execute` reads the log's end after the load has stopped. `c9_a_liar_can_neither_cover_a_height_nor_shorten_the_log` has the liars.
The simulator now polls validators that are behind too, and checks each end that they name.

**Cost.** One new message, which only answers a question that no release asks. While fewer than f+1 of its peers are upgraded, a laggard says "behind", as the releases do.
