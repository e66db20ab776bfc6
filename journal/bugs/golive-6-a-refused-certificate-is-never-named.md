# golive-6: a refused certificate was never named

**Found** by a walk through the manual.

**How it showed.** With an authority that the client did not trust, `send` waited a minute, and advised checking the clock.

**Cause.** The note after 3 s was a fixed text.

**Fix.** After that note the command asks each validator for its status, and prints each distinct error once. The exit code stays 6, since the command cannot prove that nobody has the order.

**Tests.** `a_payment_that_waits_names_a_certificate_that_is_not_trusted`.

**Cost.** One status call to each validator, for a payment that takes over 3 s.
