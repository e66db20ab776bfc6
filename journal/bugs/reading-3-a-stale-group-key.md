# reading-3: overlapping connectors kept different group keys

**Found by** reading known-8's fix.

**How it showed.** Two connectors shared a wallet that had no account, and so no marker. It was funded, and named the first one's group key. The second went on signing with its own, so their claims never met.

**Cause.** A connector looked for that marker again only when it paid from that very wallet.

**Fix.** After each survey it counts the debits of its wallets that have no marker, and agrees anew if there are more. Here it then answers 422, as for any wallets of two groups.

**Test.** `connector_keys::a_connector_notices_that_its_wallet_has_since_named_another_group_key`.

**Cost.** One query for each survey, while a wallet has no marker.
