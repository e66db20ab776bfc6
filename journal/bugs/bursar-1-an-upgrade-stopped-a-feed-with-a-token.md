# bursar-1: an upgrade stopped a feed with a member's token for ever

**Found by** a test of the connector's fixes from outside. The fix of sluice-3 had caused it.

**How it showed.** The feed read the log by a token, and watched a wallet whose key it lacked. After the upgrade it answered 503 without end.

**Cause.** We had taken the right to the log for a right to every read. But a token counts at one validator, and a count takes f+1.

**Fix.** Wallets that it may not survey wait until it has a pass, and the feed answers.

**Test.** `a_feed_with_a_members_token_and_a_customers_wallet_answers_after_an_upgrade` fails outside its mark if the feed stays at 503.

**Cost.** An old gap of such a wallet is not found until then. That is what remains of sluice-3.
