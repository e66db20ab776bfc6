# seams-1: after an accepted loss, the gateway paid what it had rejected

**Found by** a test of the clients from outside.

**How it showed.** With its outbox kept, it paid a rejected transaction that came again with a name in capitals, or without its UETR. It also paid a return that had got `AM09`.

**Cause.** Only the note of a rejection outlasts a loss. That was named by the message's own spelling, twins did not look for it, and returns and invalid copies made none.

**Fix.** The note is named by the memo's short hashes, which no spelling changes, without those of the bank and the instructed amount. So it can be found from a veto or a twin too. Older notes still count.
A rejected return gets a note of its payment, its `RtrId` and its amount, and stays `PDNG` after a loss, since no proof is left.

**Tests.** `LossesTest.aRejectionOutlastsItInAnySpellingAndWithoutItsUetr` and `ReturnsTest.aRejectedReturnIsNotPaidOnceALossHasMadeRoom`.

**Cost.** A sync for each rejected return. If a copy that differs only in its creditor's bank has got `AM05`, an undone payment is rejected too, and needs a new UETR.
