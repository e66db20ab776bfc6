# outer-2: one order that the HSM refused stopped all after it

**Found** by a test with stand-ins for outside programs.

**How it showed.** A signer took messages of up to 2 kB, and one memo of 200 was longer. Nine of the other 199 were paid, however often the batch was repeated.

**Cause.** After any failure, every order failed for 1 s, to spare a wrong PIN. The rest of a batch ran through in that second.

**Fix.** After a failure, the next job first has the signer sign the trial message of `wallet new`. Only if that fails too is the signer left alone for 1 s. The job after that pause is tried without a trial, so a signer that refuses the trial message is not shut out for good.

**Tests.** `a_refusal_fails_only_its_own_job`, `a_signer_that_is_down_is_asked_at_most_twice_a_second`, `an_order_that_the_signer_refuses_fails_alone`. On real processes all 199 were paid, in a batch and by `pay-file`.

**Cost.** One more signature for each refusal. A signer that is down is asked twice a second, and not once. `tidewater pkcs11` still tries a wrong PIN only once.
