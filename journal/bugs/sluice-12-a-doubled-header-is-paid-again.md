# sluice-12: what was paid under a doubled header is paid again

**Found by** a reading of the fix for [sluice-1](sluice-1-the-advised-encoding-paid-again.md).

**How it shows.** An HTTP library sends the key `K` as `K, K`, and a2ceeff6 pays under that reference. This release refuses the header. The bank mends its library, repeats the call under `K`, and pays again.

**Open.** The 400 says to look the header's text up. A search for `K, K` would add a look-up to every order, so it should be kept to databases that an earlier release has used. We have not tried that.

**Test.** `what_was_paid_under_a_doubled_header_is_not_paid_under_its_single_key`, which is marked.
