# ports-34: a forgery with a second fault slowed the check of other clients' transfers, for as long as it was sent

**How it showed.** By reading. Admission checks many clients' signatures together, and one by one if that fails. So after a `bad_signature` it keeps clients apart for 10 s, and a forger slows only itself.
But a forgery of amount 0, or an order that nobody had signed, spoilt the check too, and got another reason. A stranger could put one into every group, and clients were never kept apart.

**Cause.** The joint check came before the check of the fields, and included transfers whose signatures would never matter.

**Fix.** Fields are checked first, and only the transfers that pass go to the verifier. A joint check now fails only if somebody hears `bad_signature`. No verdict has changed.

**Test.** `a_forgery_that_has_another_fault_does_not_have_the_others_checked_one_by_one`. It counted 21 checks for 20 sound transfers, and now counts one.

**Cost.** Two more lists for each group. We measured neither that nor what the attack cost in throughput.

**A review,** by reading, found no transfer that is now admitted unchecked, and no other way to spoil a joint check without a `bad_signature`. A forger can still keep all clients apart, at one forgery every 10 s.

A second review, by reading, found that batches and parcels do not go through this function, so no validator's verdict on a peer has changed.
