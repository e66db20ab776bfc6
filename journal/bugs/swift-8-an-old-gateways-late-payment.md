# swift-8: a late payment by a gateway of 0ee91255 had no twin

**Found by.** A test of the gateway from outside.

**How it showed.** That gateway paid once more after a new one had opened the wallet's book. The new one then paid the copy without its UETR.

**Cause.** Its orders claim nothing, so an open book does not stop them, and they have no aliases. Only the debits from before the book were searched for twins.

**Fix.** `LateList` reads the wallets' statements for such payments. That is needed only on a network whose genesis those releases can read, and only for a message with a transaction that lacks a UETR, since they paid no other kind. A file keeps what has been read.
The old gateway can still pay a repeat from a folder of its own, or between that reading and the new payment. Only a new key for the wallet stops it.

**Test.** `ReleasesTest.aGatewayOfTheFirstReleasesThatStillPaysHasItsTwinsHeld`

**Cost.** On those networks, the first such message reads every statement of the bank's wallets whole, and later ones what is new. We have not timed that on a large account.
