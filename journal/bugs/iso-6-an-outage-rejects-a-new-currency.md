# iso-6: an outage rejected a payment in a new currency for good

**Found by** a test of the gateway from outside.

**How it showed.** The first run after an amendment fell into an outage, and said `PDNG`. The repeat said that the payment had been rejected before.

**Cause.** The client denied a currency although nobody had answered it, and the gateway noted the rejection before it needed the network.

**Fix.** A run judges nothing until it has read the wallet's debits in the newest epoch, so it knows every currency. A rejection is noted only once the ledger proves it.

**Test.** `FinalityTest.anOutageDoesNotRejectACurrencyThatTheGatewayHasYetToHearOf`.

**Cost.** None.
