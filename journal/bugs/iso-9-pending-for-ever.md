# iso-9: three kinds of transaction stayed `PDNG` on a sound network

**Found by** a test of the gateway from outside.

**How it showed.** An invalid copy of an order that had expired; a return by `OrgnlTxId` of a payment with a UETR; a return of a payment within one wallet.

**Cause.** The expiry was not caught. The payment was known only by its UETR. Every payment from the bank's own wallet was taken for a return.

**Fix.** The expired order is vetoed, so that both copies end as rejected. The memo has the ids ([iso-1](iso-1-a-return-goes-to-another-bank.md)), and the answer says [which id to add](credits-5-a-return-comes-before-its-payment.md). Returns and vetoes are told by their memos.

**Test.** `FinalityTest.anInvalidCopyOfAnUnsentOrderEndsAndSoDoesTheSoundOne`, `OriginalsTest.aPaymentWithinOneWalletIsReturnedAndAVetoIsNot`, and those of iso-1.

**Cost.** None.
