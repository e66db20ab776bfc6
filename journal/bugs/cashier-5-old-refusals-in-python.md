# cashier-5: Python's outbox repeated old refusals

**Found by** a test of the clients from outside.

**How it showed.** For the same order, the outbox gave two old refusals again after their cause had been corrected. It had taken up a stored order with its outcome.

**Fix.** With [books](../books.md), no order and no refusal is stored. A repeat under a cut-off also ends at a random moment, so it is never the very transfer that was refused.

**Tests.** The scenarios `too few approvers use up nothing` and `a wallet without an account` in `sdk/once.json`.
