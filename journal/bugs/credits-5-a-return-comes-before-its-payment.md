# credits-5: a return took another day's payment, and then paid twice

**Found by** a test of the gateway from outside.

**How it showed.** Two payments had their own UETRs and one `EndToEndId`. The second was returned by that id before it was on the ledger, and the return was booked against the first. With `OrgnlUETR` added, it was paid again.

**Cause.** The fix of [iso-1](iso-1-a-return-goes-to-another-bank.md) finds a payment by any id, and took the only match so far for the one that was meant. An `RtrId` was looked for only among that payment's returns.

**Fix.** A return is paid or rejected only if it names the payment's reference, which a bank pays once. One that has found a payment by a further id is `PDNG`, and the answer gives the `OrgnlClrSysRef` that confirms it.
That field is in every version of pacs.004, so unlike in [iso-9](iso-9-pending-for-ever.md), each sender has a way out. A return also stays `PDNG` if its `RtrId` has returned another payment with the same ids.

**What failed.** We first took the only match unless it was older than the return's date. But nothing tells "the only payment with this id" from "the only one so far", and banks use a `TxId` again too.

**Test.** `OriginalsTest.aReturnThatComesBeforeItsPaymentPaysOnceAndTakesNoOlderOne`. `anIdThatTwoBanksHaveUsedIsReturnedToTheOneThatIsNamed` expected the guess, and now confirms it first.

**Cost.** A return without the payment's first id needs a second try. A run keeps one hash for each return on the statement that it reads.
