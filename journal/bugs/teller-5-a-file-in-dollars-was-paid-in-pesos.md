# teller-5: a file in dollars was paid in pesos

**Found by** a test of paying once from outside.

**How it showed.** A wallet had only had pesos. Commands without `--currency`, which had meant dollars in the last release, paid the same figures in pesos.

**Cause.** Our fix of [golive-9](golive-9-a-file-without-a-currency-pays-dollars.md) chose the wallet's only currency. So whoever credited the wallet first chose what a command meant.

**Fix.** Without the option, a command always means USD, or the network's only currency. The wallet's accounts can only make it refuse.

**Test.** `no_money_moves_in_a_currency_that_nobody_has_named`. It had asserted the payment in pesos, and now demands the refusal, and the same payment with `--currency MXN`.

**Cost.** `send --sign-only` without `--currency` still needs the network, if that has several currencies.
