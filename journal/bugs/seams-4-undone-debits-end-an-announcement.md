# seams-4: after an accepted loss, a gateway ignored its rival's announcement

**Found by** a test of the clients from outside.

**How it showed.** Two gateways repeated an undone payment at once, one with its UETR and one without. Both paid it.

**Cause.** A debit ends the announcements before it, by position. The index still had the undone debit, and the new announcement had a lower position.

**Fix.** A gateway that misses its last debit in the ledger writes that into the index. No debit before that line ends an announcement.

**Test.** `LossesTest.anUndonePaymentEndsNoAnnouncementOfARival`.

**Cost.** None. Earlier gateways read the new line as one that starts a reading anew.
