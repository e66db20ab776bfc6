# clients-27: `payment draft --out` replaced another payment that had been signed

**How it showed.** In review of clients-21. A payment is drafted into a file and signed there. The next draft into that file replaced it, although it could still take effect.
Without a reference, that file was the only record of its id. `payment sign` also turned a file from `send --save` into one that could be replaced.

**Cause.** The command went by the form of the file: digits were a draft, and JSON was a record.

**Fix.** A draft that anybody has signed is replaced only by a copy with the same id, or once it has a receipt or has expired.
At first we refused every signed draft. That broke scripts that use one file for payment after payment, as one of our tests does.

**Test.** `a_draft_never_replaces_another_payment_that_is_live`, which failed before.

**Cost.** One look-up, when the file holds another signed payment.
