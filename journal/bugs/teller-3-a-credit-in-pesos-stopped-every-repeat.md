# teller-3: a stranger's credit in pesos stopped every repeat

**Found by** a test of paying once from outside.

**How it showed.** A payout was killed halfway, and somebody credited the wallet with pesos. The same command then exited with 2, and so did the repeat of a paid `send`.

**Cause.** [golive-9](golive-9-a-file-without-a-currency-pays-dollars.md) made `--currency` necessary for a wallet with several, before anything was looked up.

**Fix.** A run whose note is in the book goes on. `send` and `hold` go on if the reference is used up, unless that was in another currency. Neither can then move money in a currency that was not meant. A new payment still needs `--currency`, and so does `wallet open`.

**Test.** `a_credit_in_pesos_stops_no_repeat`.

**Cost.** One more search, only where the command would have been refused.
