# epochs-63: an idle client asked a committee that had long retired

**How it showed.** In review of [epochs-61](epochs-61-a-handover-between-refreshes.md), which caused it in all three SDKs. Two clients share their handovers, and one is idle while the other follows them.
When it woke, it asked its own last committee, and compared from that epoch on. Whoever had one of those URLs and a quorum of the retired keys could stop both clients, and with the `.forgery` file every later start.

**Cause.** Each client had its own idea of the outgoing committee.

**Fix.** Clients that share handovers share that too. It is the newest committee that any of them has used, and the first client to replace it asks it.

**Tests.** `k6_an_idle_client_asks_the_outgoing_members_and_not_its_own_retired_ones`, and `an_idle_client_does_not_ask_a_committee_that_another_has_replaced` in Python and Java, failed before. The planted bug is `retired-members-are-asked`.

**Cost.** Only that first client's addresses and seeds are asked.

**What remains.** Handovers that a Rust program adds with `Network::extend` may come from anybody. So they are compared at the next call, however long ago that committee has left.

**Review.** That cost was a bug, and the rule has been replaced: [epochs-66](epochs-66-only-the-first-client-compared.md). We left `Network::extend` as it is.
Until its next call a client has only its last committee to ask, as has one that starts from an old file, and not to ask would let a forged handover pass.
