# ports-36: liars' host names could keep every validator from looking up the honest ones

**How it showed.** By reading, as a sibling of [ports-35](ports-35-calls-pointed-at-an-honest-validator.md). Members dial the address in a pending key change, and a liar can replace its change several times a second.
Each time it names a host whose name server does not answer. Links that stand are not harmed, but a member that has published a host name could not be dialled again. Greetings (H9) had the same fault.

We tried it with the real links, and a resolver that gives up on the liars' names after 10 s. 33 liars each named four new hosts a second, and an honest peer came up after 40 s.

| | the peer is reached | threads |
|---|---|--:|
| before | not within 45 s | 1,596 |
| after | after 1.0 s | 140 |

The wait grew with the age of the attack, and depended on luck: a peer that came up after 30 s was reached in 2.3 s, by a lookup that had waited since long before.

**Cause.** A lookup keeps its thread even after its dialler has been dropped. Each lane had 512 such threads, and a queue without a limit in front of them.

**Fix.** One lookup at a time runs for a member's published address, and one for its former ones. The same holds for its guest, whatever keys and names that has had. There are threads enough for all of those.
To count by the place in the roster would not do: two liars could move an honest guest onto a place that they have blocked.

**Tests.** `lookups_that_hang_take_one_thread_for_each_liar_and_hold_up_nobody_else` fails without that rule, which is the planted bug `lookups-without-end`. No test in `scripts/test` can make the real resolver hang.
`an_address_that_needs_a_lookup_is_reached` is the first that uses it.

**Cost.** A member that corrects its address waits until the last lookup of the wrong one has ended. A lookup that is slow by chance holds up the greetings to that member.

**Review.** A liar cannot take an honest member's turn: a key change keeps its member's name, and only a quorum admits a new one. We found siblings: [clients-82](clients-82-host-names-that-hang.md), and [clients-83 and ports-39](clients-83-names-with-thousands-of-addresses.md).
