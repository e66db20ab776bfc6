# batches-6: a validator that only claimed to be catching up was handed whole queues, and dropped them

**How it showed.** On tight uplinks, ten liars of 31 raised p99 to 3.06 s by asking for a backlog that did not exist.

**Cause.** D21 believed that claim, which cannot be checked. Helpers also took parcels while their own uplinks were full.

**Fix.** Such peers share one trial parcel, and each earns more by delivering. After a failed trial there is no other for 10 s, unless some peer has passed. A helper whose uplink is full declines.

**What it did not mend.** The claim no longer earns whole queues, but that run hardly gained: its p99 is 2.999 s, and 0.78 s without the liars. In its trace most parcels are
ordinary ones (D16), which an author with a backlog hands to every peer in turn, and the liars drop those too. Next to try: after a loss, hand off only to helpers that have delivered.
`greed::d16_a_peer_that_has_never_delivered…` is expected to fail until then.

**Tests.** `greed::d21_…`, `greed::d18_a_helper_whose_uplink_is_full_declines`, and the situation `feign-backlog`.

**Cost.** Help from a third that returns starts more slowly. In `third-returns` with 31 validators, p99 stayed between 1.7 and 1.8 s.
