# twins-2: the twin of a payment of 5a038357 got ACSC

**How it showed.** `ReleasesTest.everyFinalAnswerIsGivenAgainAlsoAfterKillsAndThenWithoutTheFolder` failed once at fe489bb2, on a crowded machine, with the sample of 5a038357.
It gives a gateway two paid transactions without their UETRs, from a folder that has none of the old files. Both must stay `PDNG`.
The second, which has a `TxId` and is the wallet's last old debit, got `ACSC`. The test ended before it compared balances, so we do not know that money moved.

**Cause.** Not known. We read `EarlierPayments`, `EarlierList`, `EarlierDebits` and `BookCopy`, and found no race. The first twin's `PDNG` may have had another reason, so the whole list may have been missed.

**To try.** Run that case many times on a starved machine, with the report's text, the `.gateway` file and the wallet's statement kept at a failure.
