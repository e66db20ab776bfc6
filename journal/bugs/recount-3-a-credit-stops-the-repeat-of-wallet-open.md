# recount-3: a credit in pesos stops the repeat of `wallet open`

**Found by** a test of the fix for teller-3, from outside.

**How it shows.** `wallet open` has paid, somebody credits the funder with pesos, and the same command exits with 2. It asks for `--currency`, and nothing is paid.

**Cause.** It does not look its funding's reference up first, as `send` does.

**Open.** It has no marked test yet.
