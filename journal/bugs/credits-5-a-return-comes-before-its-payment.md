# credits-5: a return took another day's payment, and then paid twice

**Found by** a test of the gateway from outside.

**How it showed.** Two payments had their own UETRs and one `EndToEndId`. The second was returned by that id before it was on the ledger, and the return was booked against the first. With `OrgnlUETR` added, it was paid again.

**Cause.** The fix of [iso-1](iso-1-a-return-goes-to-another-bank.md) finds a payment by any id, and took the only match so far for the one that was meant. An `RtrId` was looked for only among that payment's returns.

**Fix.** Such a return's memo hashes the `RtrId` with the id that found the payment. A return stays `PDNG` if one to the same bank has that hash for any id of its payment. Nor is a payment taken by a further id if it is older than the date that the return gives.

**Test.** `OriginalsTest.aReturnThatComesBeforeItsPaymentPaysOnceAndTakesNoOlderOne`.

**Cost.** An `RtrId` that is used again for a payment with the same id may need to be changed. A run keeps one hash for each return on the statement that it reads.

**What is left.** If the return gives no date, or the other payment was made on or after that date, it is still booked against the other one: once, and to the right bank. The same test marks that as expected to fail. To refuse every such return would bring back [iso-9](iso-9-pending-for-ever.md).
