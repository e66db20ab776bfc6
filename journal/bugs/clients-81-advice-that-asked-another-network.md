# clients-81: the command's own advice could ask another network

**How it showed.** In a review of the limit that [clients-76](clients-76-another-networks-transfer-called-expired.md) left. When `send --genesis real.json` heard nothing, it advised `tidewater receipt get ID`.
Run as it stood, that asks the default network, such as a local one, which calls the id expired: "sign it anew".

**Cause.** The advice left the genesis file out.

**Fix.** It names that file.

**What is left breaks no promise.** A lookup has two inputs, an id and a genesis, and the genesis is what the caller trusts. "Expired" says that the id is not in that network's log and never will be, which is true.
It is signed with that network's id, so nobody can show it as proof about another. No SDK could answer otherwise: an id holds only a deadline and a hash, so another network's looks just like one of ours that was never sent, and for that "expired" is owed (P5).
Whatever is given the transfer itself, as `submit` and the outboxes are, refuses it.

**Tests.** `the_advice_after_a_silence_asks_the_network_that_was_paid` failed before. `a_proof_of_expiry_says_nothing_of_another_network` passed already.

**Cost.** None.

**Review.** The argument holds. An id names no network, the proof names the one that was asked, and the other advice, after "not known yet", names the genesis too.
