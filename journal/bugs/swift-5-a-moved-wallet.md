# swift-5: a moved wallet got a paid debt rejected

**Found by.** A test of the gateway from outside.

**How it showed.** The directory gave the creditor's bank a new wallet. A respelt repeat then got `RJCT AM05`, and with a new UETR the debt was paid twice.

**Cause.** `Likeness.doubt` listed the differences that prove another payment, and today's wallet of the bank was one.

**Fix.** No difference proves that. Under a paid key the answer is `ACSC` or `PDNG`, and `Likeness.doubt` is deleted. See [the gateway's doubts](../the-gateway-and-doubt.md).

**Test.** `DoubtsTest.noChangeOfOneFieldOrOfTwoGetsAPaidTransactionRejectedOrPaidAgain`, whose second round has another wallet for that bank.

**Cost.** A UETR that is reused by mistake gets `PDNG`, and no longer `AM05`.
