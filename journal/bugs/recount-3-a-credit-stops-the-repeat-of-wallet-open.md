# recount-3: a credit in pesos stops the repeat of `wallet open`

**Found by** a test of the fix for teller-3, from outside.

**How it shows.** `wallet open` has paid, somebody credits the funder with pesos, and the same command exits with 2. It asks for `--currency`, and nothing is paid.

**Cause.** It does not look its funding's reference up first, as `send` does.

**Fix.** It now does. If an earlier run has funded the wallet in the usual currency, it goes on with that. A rejected funding does not count, since the next reference would then pay in a currency that nobody has named.

**Test.** `the_repeat_of_an_opening_needs_no_currency_after_its_funder_has_got_another`.

**Cost.** A look-up, only where the command failed before.
