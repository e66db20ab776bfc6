# credits-3: the gateway paid again what an older one had paid

**Found by** a test of the gateway from outside.

**How it showed.** The gateway of b1e7e849 paid a transaction without a UETR. Its repeat had a UETR and another date or none, a UETR in place of the `TxId`, or a no-break space in the `TxId`. Each was paid again.

**Cause.** An older memo has no ids, only one hash of the `EndToEndId` and the date. Another date read as another payment, and a repeat with a new id was not compared with such memos at all.

**Fix.** Such a payment is a twin if its other terms agree, and its reference stands for one of the repeat's ids, or that hash fits. If it had no UETR, a hash that does not fit proves nothing, since its date is not known. The answer is then `PDNG` too.

**What failed.** We first tried the 35 dates before it was paid, which missed a payment that was later still. To try every date takes 740,000 hashes for each pair with equal terms.

**Test.** `RepeatsTest.aRepeatIsNotPaidAgainIfTheFirstHasAMemoWithoutIds` and `aRepeatIsNotPaidAgainIfTheFirstWasPaidLongAfterItsDate`.

**Cost.** A new payment with all the details of such an older one needs a later date, or another `RmtInf`. The answer says so.
