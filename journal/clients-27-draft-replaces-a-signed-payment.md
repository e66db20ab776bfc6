# clients-27: `payment draft --out` replaced another payment that had been signed

**How it showed.** In review of clients-21. A payment is drafted into a file and signed there. The next draft into that file replaced it, although it could still take effect.
Without a reference, that file was the only record of its id. `payment sign` also turned a file from `send --save` into one that could be replaced.

**Cause.** The command went by the form of the file: digits were a draft, and JSON was a record.

**Fix.** It goes by the signatures. A transfer that anybody has signed is replaced only by a copy with the same id.

**Test.** `a_draft_never_replaces_another_payment_that_has_been_signed`, which failed before.

**Cost.** A script must delete a finished payment's file, or name a new one.
