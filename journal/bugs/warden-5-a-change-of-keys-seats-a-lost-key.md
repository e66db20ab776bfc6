# warden-5: a change of keys seats a key that the signer has lost

**Found by** a test of the operator's tools from outside.

**How it shows.** A change of keys is ready, and waits for its interval. The signer is then restored from a backup that lacks the new key. The member says that it is ready, another gets a turn, and the handover stops all payments until that one is back.

**Cause.** The declaration for a change in place never lapses, as a move's does (G17).

**Open.** Let it lapse in a new version. A change of addresses alone must not, and a lapsed change would no longer share an amendment's handover, so the simulator must judge that.

**Test.** `g17_new_keys_in_place_are_not_seated_on_a_declaration_from_long_ago`, marked.
