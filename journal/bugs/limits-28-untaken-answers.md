# limits-28: the bound on memory left out clients with a credential

**How it showed.** By reading. A client that stopped taking answers could hold 4 MiB for each call, so 1 GiB for each credential, and the operations guide excused that.

**Cause.** Only calls were counted, and not what they held.

**Fix.** Unread requests, the decoder's buffer and untaken answers count against one limit for each client, and one more for all strangers. What would exceed it is refused or broken off.
The plan now adds up every credential's limit, and 1 KiB for each transfer in flight. It also allows 512 KiB for a connection, since its 128 streams can each hold a refusal.
That figure and the room for pages are estimates. [Measuring](ports-13-memory-that-h2-kept.md) later raised it to 1 MiB.
The review of this fix found the one changed line of an old test, a renamed call in `connections.rs`, as strict as before.

**Tests.** `requests_that_never_end_are_refused_once_they_hold_their_clients_share_of_memory` and `untaken_answers_count_against_one_limit_over_all_of_a_clients_calls`. Both fail without the fix.

**Cost.** The least `memory_mib` rises by 159 for a public API, by 773 more for each default credential, and by 1,234 more on loopback. Real use is unchanged.
All strangers on loopback together may now have one million transfers in flight, and not eight.
