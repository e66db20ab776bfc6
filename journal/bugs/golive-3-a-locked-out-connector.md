# golive-3: a connector that is locked out of its wallet looks well

**Found** by a rehearsal of going live.

**How it showed.** After the wallet's key was replaced, every payment got a 422 that named nobody. The status and `/ready` said 200, and nothing was logged.

**Cause.** Readiness looked only at the feed.

**Fix.** On that refusal the connector reads its wallets' settings. If a key of its own signs no more, the answer and a warning name it, and the status fails until the ledger takes an order of that wallet. Otherwise the answer names the firms whose listed keys may be old.

**Left.** The answer is still a 422, and comes only once the order has expired. Nothing shows before the first payment.

**Test.** `a_connector_whose_key_has_been_replaced_says_so`.

**Cost.** One confirmed read after the first such refusal.
