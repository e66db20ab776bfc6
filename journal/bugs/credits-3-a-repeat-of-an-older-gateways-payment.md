# credits-3: the gateway paid again what an older one had paid

**Found by** a test of the gateway from outside.

**How it showed.** The gateway of b1e7e849 paid a transaction without a UETR. Its repeat had a UETR and another date or none, a UETR in place of the `TxId`, or a no-break space in the `TxId`. Each was paid again.

**Cause.** An older memo has no ids, only one hash of the `EndToEndId` and the date. Another date read as another payment, and a repeat with a new id was not compared with such memos at all.

**Fix.** Such a payment is a twin if its other terms agree, and either its reference stands for one of the repeat's ids, or that hash fits the `EndToEndId` with the repeat's date, none, or any of the 35 days before it was paid.

**Test.** `RepeatsTest.norIfTheFirstHasAMemoWithoutIds`.

**Cost.** A new payment with the terms and `EndToEndId` of an older one, and no later date, is `PDNG` even with its own `TxId`. Each transaction without a later date is compared with all older memos of its amount; that was not timed.

**What is left.** An older payment that was paid over 35 days after its date is missed if the repeat has changed the date and also lost the `TxId`. Each further day costs a hash for each pair with equal terms. `RepeatsTest.norIfThatWasPaidLongAfterItsDate` is expected to fail.
