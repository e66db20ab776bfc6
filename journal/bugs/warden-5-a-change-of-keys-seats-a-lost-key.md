# warden-5: a change of keys seats a key that the signer has lost

**Found by** a test of the operator's tools from outside.

**How it shows.** A change of keys is ready, and waits for its interval. The signer is then restored from a backup that lacks the new key. The member says that it is ready, another gets a turn, and the handover stops all payments until that one is back.

**Cause.** The declaration for a change in place never lapses, as a move's does (G17).

**Fix (G17).** From version 8 it lapses if the change brings a new voting key, unless the old one is called stolen or lost. The validator declares again just before the interval ends, and only if its signer has the key. A change of addresses does not lapse.

**Test.** `g17_new_keys_in_place_are_not_seated_on_a_declaration_from_long_ago`.

**Cost.** A change of keys that has waited over 10 s no longer shares an amendment's handover.

**Versions 6 and 7** are frozen, but *when* a validator declares is no rule of execution. There it now makes its one declaration only when version 8 would renew it, about 5 s before the interval ends, and only if its signer has the key. A declaration that `a2ceeff6` has made stays. The test is `g17_before_version_8_new_keys_in_place_are_declared_only_just_before_their_handover`.
