# The connector's feed

## The problem

A bank could not hear of its credits. Python confirmed 108 balances a second, so one sweep of 200,000 wallets took 31 minutes. A sink of its own over the log read under 4,000 records a second, of 150,000.

## Options

| option | verdict |
|---|---|
| A filter in the validator | It can leave records out unseen, and every validator would hold each bank's list. |
| Follow each wallet's proven statement | A quorum's answers for each wallet and each poll. |
| **Follow the whole log, and filter at the bank** | Chosen. Positions have no gaps and each record has a receipt, so nothing can be left out. It takes a member's pass. |

**Exactly once** needs no lease and no leader. One row holds the feed's position and the number of the last watched wallet, and each transaction begins with a compare-and-set on both.
A copy that loses reads the row again. The second number closes a race: without it, a page that was filtered before a wallet was added could be filed after the caller had been told that the wallet is watched.
The price is that two copies both verify the whole log, and both may call the webhook.

**One SQL text** serves SQLite and PostgreSQL, through `sqlx`'s `Any` driver. A movement is stored as its JSON, because PostgreSQL's `TEXT` refuses the zero bytes that a stranger can put in a memo, and that would stop the feed for good.

Paying and the timings [came later](connector-paying.md).
