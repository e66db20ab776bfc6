# batches-6: a validator that only claimed to be catching up was handed whole queues, and dropped them

**How it showed.** On tight uplinks, ten liars of 31 raised p99 to 3.06 s by asking for a backlog that did not exist.

**Cause.** D21 believed that claim, which cannot be checked. Helpers also took parcels while their own uplinks were full.

**Fix.** Such peers share one trial parcel, and each earns more by delivering. After a failed trial there is no other for 10 s, unless some peer has passed. A helper whose uplink is full declines.

**What that did not mend.** The claim no longer earns whole queues, but that run hardly gained: its p99 is 2.999 s, and 0.78 s without the liars. In its trace most parcels are
ordinary ones (D16), which an author with a backlog hands to every peer in turn, and the liars drop those too.

**Tests.** `greed::d21_…`, `greed::d18_a_helper_whose_uplink_is_full_declines`, and the situation `feign-backlog`.

**Cost.** Help from a third that returns starts more slowly. In `third-returns` with 31 validators, p99 stayed between 1.7 and 1.8 s.

## The second fix

**What failed.** To hand off only to helpers that had delivered cut the dropped parcels from 104 to 15, with 16 validators, and left p99 at 2.0 s. To seal a lost transfer ourselves did not move it either.

**Cause.** One lost parcel is enough. Its transfers then take over 1.5 s, so their clients move to the next validator, whose uplink overflows in turn. The slow clients were all neighbours.

**Fix.** Nobody waits for a trial (D17): it is a copy of one transfer that is already in our own batch. A peer that claims to be catching up always begins with one. So does any peer that has not delivered, once we have lost a parcel.
Before that, a peer holds one real parcel until it has been seen in a batch. We first waited for its execution, which raised the busiest sender of `hot-spot` from 1.5 to 2.2 times the mean.

| `feign-backlog`, p99 in s | before | now |
|---|--:|--:|
| 31 validators, seed 3 | 2.93 | 0.80 |
| 31 validators, seed 0 | 2.20 | 0.73 |

**Tests.** `greed::d16_a_peer_that_has_never_delivered…` has lost its mark. `d17_after_a_loss…` and `d21_a_peer_that_only_claims…` fail without the fix.
`d17_our_own_backlog_of_checks…` needed parcels that were still out at silent peers after 1 s, which can no longer be. It now stops its load after 400 ms, and still fails if batches are listed only in their turn for a check.

A second reader agrees: with a load of 1 s no parcel is out, so the old test fails on its own precondition. The assertions and the wait of 1.5 s are unchanged, and the test fails with that flaw put in.
By reading, a trial loses no transfer. One that comes back after our own batch was executed is carried once more.

**Cost.** A trial carries one transfer twice. With 16 validators, the slowest bank of `hosts-banks` went from a p99 of 0.82 to 0.88 s.

**What a liar can still do.** It can drop the first parcel of an author that has never lost one, or deliver a trial and then drop what follows. Those transfers wait about a second longer, and it is skipped for 8 s, or for minutes if it does so again soon.
