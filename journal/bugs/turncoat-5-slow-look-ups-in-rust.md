# turncoat-5: slow look-ups kept a payee's feed behind

**Found** by a test with one liar, from outside.

**How it showed.** A liar called settled holds pending in bulk, and answered each single look-up after 0.45 s. The feed filed 14 of 50 settlements a second.

**Cause.** `lookup_all` took one validator's word for a bulk, and then asked the same one first for each id.

**Fix.** It asks f+1 in bulk for what the first has not shown. Whoever is refuted goes to the back of [the line](../one-line-for-all-reads.md).

**Tests.** `a_false_pending_in_bulk_is_not_followed_by_single_look_ups`.

**Cost.** f+1 more calls for each hundred ids of which one is really pending.
