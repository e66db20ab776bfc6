# known-7: two spellings at once were both paid

**Found** by a review of group keys, and later shown from outside.

**How it showed.** Two runs with an outbox each got `000101`… and `101`…, and paid all 100 rows twice.

**Cause.** Each passed its check before the other had paid, and two spellings share no claim.

**Fix.** Files [take turns on the ledger](../telling-references-apart.md#two-runs-at-once), and check again within the turn.

**Test.** `of_two_spellings_at_once_only_one_is_paid`.

**Cost.** Two markers and a second check for each run. After a kill, another file waits for about 50 s.
