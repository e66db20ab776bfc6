# admitted-8: a new wallet's first credits are never filed

**Found** by a test of the connector from outside, in the manual's order of steps.

**How it showed.** A wallet was funded with 5,000.00, and then added to `--key`. The feed had 7.00 for it, `/v1/balances` had 5,007.00, and the status was 200.

**Cause.** A new wallet counted from where the feed stood, and nothing looked at what it had done before.

**Fix.** Each wallet of `--key` is surveyed once, also in an older database. If it has moved between the feed's beginning and its own, the feed stops, and `/v1/watched/unproven` lists it. The signed position of its last transfer mostly decides. If that is later, two proven counts do. History that cannot be read counts as a movement. Until the survey has ended, the status and the movements answer 503.
`/v1/balances` also showed a group wallet that is no `--key`, which the feed never watches. It no longer does.

**Why it stops.** To file the earlier movements unasked needs no step from the bank. But the wallet may come from another connector, and a webhook would then book months of credits a second time. Only the bank knows. To watch the group wallet, and keep showing it, had the same risk.

**Test.** Those in `taking_up.rs`.

**Cost.** Step 16 of the database, with the table `surveyed`. One survey at the first start with a new wallet. The feed stands still for all wallets until the bank has answered.
