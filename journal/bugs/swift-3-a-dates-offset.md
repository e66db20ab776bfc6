# swift-3: a date's offset paid a copy again

**Found by.** A test of the gateway from outside.

**How it showed.** A transaction with only an `EndToEndId` was paid at 00:30 on `2027-01-11+01:00`. Its copy had gained a UETR, said `2027-01-11`, and was paid too.

**Cause.** A twin that was dated after the payment counted as next month's rent, and the same day began later in UTC.

**Fix.** No date frees a twin: see [the gateway's doubts](../the-gateway-and-doubt.md). Only memos of protocol version 5, which hide their ids, still need a date. There a day is later only if it had begun in no time zone.

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`, and `aDayIsLaterOnlyIfItHadBegunInNoTimeZone`

**Cost.** That of [admitted-13](admitted-13-a-redated-twin.md).
