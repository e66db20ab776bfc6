# sluice-12: what was paid under a doubled header is paid again

**Found by** a reading of the fix for [sluice-1](sluice-1-the-advised-encoding-paid-again.md).

**How it shows.** An HTTP library sends the key `K` as `K, K`, and a2ceeff6 pays under that reference. This release refuses the header. The bank mends its library, repeats the call under `K`, and pays again.

**Fix.** Just before it signs, the connector looks for `K, K` and `K,K` in the copies of the books that it has just searched. If one is used, the call gets 422 with that order's status and id, as for a spelling with `?`.
That needs no call to a validator, so it is done whatever the database. Those copies may be 10 s old, which is less than an upgrade takes.

**Test.** `what_was_paid_under_a_doubled_header_is_not_paid_under_its_single_key` has lost its mark, and tries a cancellation too.

**Cost.** Two more searches of each local copy for each new order. Not timed.
