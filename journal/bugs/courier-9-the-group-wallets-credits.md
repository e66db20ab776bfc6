# courier-9: `/v1/balances` shows a wallet that the feed does not watch

**Found** by a test of the connector from outside.

**How it showed.** A group wallet that was no `--key` had a balance of 510 USD, and no movement.

**Cause.** Only the list of balances included it.

**Fix.** That list has only the wallets of `--key`. [admitted-8](admitted-8-a-new-wallets-first-credits.md) says why it is not watched instead.

**Test.** `balances_show_no_wallet_that_the_feed_does_not_watch`.

**Cost.** To see it there, give it as a `--key` too.
