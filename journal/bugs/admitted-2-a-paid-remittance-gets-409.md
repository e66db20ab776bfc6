# admitted-2: a paid remittance gets 409 or 422, and does not hear that it is paid

**Found** by a test of the corridor from outside. It had been listed as breaker-2.

**How it showed.** An exact repeat came after the payee's BIC had got another wallet, or had left the directory, or it reached a copy with another details secret. It got the final 409, or a 422 that implied a free key.

**Cause.** The BIC was resolved and the details were sealed before the key was looked up, and the results were compared with the first order as if the caller had written them.

**Fix.** Those parts are marked as derived, and the outbox takes them for no proof of a conflict. The call gets 422 with the first order's `status` and `id`, from a look-up, so a "no" among them is kept. An unknown BIC or a missing secret is an error only once the key is known to be free.

**Why not 200.** The ledger has neither the BIC nor the details. A call with another payee under the same key looks just the same.

**Test.** `a_repeat_is_told_of_its_payment_after_the_directory_or_the_secret_has_changed`.

**Cost.** Other details under a used key now get 422, and no longer 409. In a batch, an unknown BIC fails only its own item.
