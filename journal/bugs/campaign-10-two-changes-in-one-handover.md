# campaign-10: a test demanded two handovers where the rules allow one

**How it showed.** On a busy machine, `a_validator_that_is_wiped_comes_back_after_the_keys_and_the_rules_have_changed` saw two epochs, where it requires three. Every promise held, and all three changes were in force.

**Cause.** The test begins two changes of keys and an amendment at the same moment. Usually the keys go first, since the amendment waits 3 s for the wiped validator.
But changes of keys that are ready take effect with an amendment (G11), so slow ones share its handover. The test was wrong.

**Fix.** The test makes a second amendment, and two amendments never share a handover. Its other faults, its load and its assertions are the same. It passed 20 times, four at once on four busy cores.
We did not make the old form fail again.

**Cost.** None to the product.

**Review.** It is as strict. Both amendments must take effect, so it still requires two handovers, and the same four logs. It no longer implies that the keys had a handover of their own, which the rules never promised.
