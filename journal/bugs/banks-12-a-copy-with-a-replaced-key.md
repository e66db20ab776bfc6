# banks-12: a paid key got 422 at a copy whose key was replaced

**Found** by a test of the connector from outside.

**How it showed.** One copy paid and settled. The wallet's key changed, and the other copy answered the repeats with 422.

**Cause.** A refusal rested on an old reading, and only a rejection led to a search for the hold's end.

**Fix.** Every refusal, expiry and conflict goes through `Payer::deny`, which reads the debits and the hold's end anew.

**Test.** `a_copy_with_a_replaced_key_finds_what_another_has_paid`.

**Cost.** One reading of all wallets for each such answer.
