# answers-23: a sound payment could get the `missing_signature` of its partly signed copy

**How it showed.** By reading. A request holds a payment that all parties have signed, and a copy that one of them has yet to sign. Over HTTP both were called `missing_signature`,
unless the receipt came in time, although the sound one had been taken. A stream gave that reason for their common id. The Rust SDK gave it to both callers without sending the sound copy, if the first was routed with `Route::Via`.
The reason is not final, so a client that keeps the rules did not pay twice.

**Cause.** The rules for copies ([limits-12](limits-12-bad-signature-of-a-copy.md)) named only `bad_signature`. An order with zeros in place of a signature has the same id too, and gets another reason.

**Fix.** All three places ask `Reason::is_about_signatures`. The Python SDK already sent a different copy after any refusal.

**Tests.** `a_sound_payment_never_gets_the_missing_signature_of_its_copy` and `a_sound_payment_on_a_stream_never_gets_the_missing_signature_of_its_copy`. `a_sound_transfer_is_not_refused_for_the_signature_of_its_copy` now tries both reasons.
The planted bug is `refused-for-an-unsigned-copy`.

**Cost.** Of several partly signed copies on a stream, all but the last hear "behind".

**A review** found no other way, in the validator or in the three SDKs. It added `no_mix_of_copies_in_a_request_has_the_sound_one_refused_for_a_signature`, which sends sound, forged and unsigned copies
to a real validator, with and without a wait. That fails without the fix.
