# ledger-4, limits-13: a payment was refused for good as `malformed`, and then applied

**How it showed.** A co-signer handed a payment back with one byte after its last signature. All four validators said `malformed`, which was
documented as final. Alice signed again, the co-signer sent the first payment without the byte, and she paid twice.

**Cause.** `malformed` covered faults outside the signed bytes: a tail, a plain transfer cut short, and text that is not hexadecimal. It also
covered "larger than a batch", which an amendment can change. limits-13 was the same mistake with `unknown_currency`, whose wording had been mended.

**Fix.** A reason is permanent only if the signed bytes alone are at fault, in every epoch. `malformed` is no longer permanent, in Rust, Python and the
documents; Java calls no refusal permanent. A tail is `surplus_signature`, and a cut in the signatures is `missing_signature`. The text of all three says to wait for "expired".
A co-signer can also alter the signed bytes, and so earn a permanent reason for another id. No validator can know of the original, so docs/api.md tells the payer to compare ids.

**Tests.** `no_tail_and_no_cut_has_a_sound_transfer_refused_for_good` tries every cut and several tails. Two older tests expected `malformed` for a tail, and now expect `surplus_signature`.
A second reader found both as strict as before, and the outside judge too: it still fails a `malformed` answer for a valid or logged transfer.

**Cost.** A client that has really signed nonsense waits for its deadline before it signs again.
