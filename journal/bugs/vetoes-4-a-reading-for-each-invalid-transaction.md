# vetoes-4: the gateway read the debits for each invalid transaction

**Found by** an attempt to break the fix of [again-3](again-3-an-invalid-copy-late-in-a-run.md).

**How it showed.** A message of 1,000 transactions with an empty UETR had no report after 100 s.

**Cause.** Each read the debits twice. Those with the same UETR are judged one after another, so none shared a reading.

**Fix.** A run reads once, before it judges its invalid transactions for the last time.

**Test.** `BulkTest.invalidTransactionsShareTheirReadingOfTheDebits` counts the reads at a proxy.

**Cost.** None.
