# clients-74: one slow validator left most old transfers of a batch unknown

**How it showed.** In a review of Java and Python. After an outage, a bank submits its saved transfers again, and their deadlines have passed. The first validator answers each lookup, but only after a second.
Then about 60 transfers of each request got their outcome, and the rest were "unknown" without a lookup. To try again gave the same.

**Cause.** The transfers of one request are looked up one after another, and shared one timeout of 30 s. That keeps a dead network from costing 30 s for each.

**Fix.** The timeout starts anew after each receipt or proof of expiry. A dead network still costs it once. Rust resolves each transfer by itself.

**Tests.** `test_a_slow_validator_leaves_no_old_transfer_of_many_unknown`, and its namesake in Java, failed before.

**Cost.** Such a call takes longer: half a second for each old transfer behind one slow validator.

**Review.** Only a verified outcome starts the timeout anew, so a liar cannot make a call endless. One transfer that stays unknown still leaves the later ones of its request unknown, which is safe.

**Second review.** By reading, Java and Python start the timeout anew at the same events, and neither can end a lookup with anything but a verified outcome or "unknown".
