# clients-13: Python and Java accepted a balance of another height than they had asked for

**How it showed.** Somebody on the path played back two validators' answers. After a receipt in block 9, the balance was of block 8.

**Cause.** The signed height was never compared with the query's.

**Fix.** It is compared in each validator's answer, for balances, settings and a statement's opening balance, so the next validator is asked. Rust did so already. It costs nothing.

**Tests.** `test_a_balance_is_for_the_height_that_was_asked`, `aBalanceIsForTheHeightThatWasAsked`.
