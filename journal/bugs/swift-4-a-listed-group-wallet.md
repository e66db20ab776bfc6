# swift-4: a listed group wallet stopped the corridor

**Found by.** A test of the gateway from outside.

**How it showed.** A gateway whose group wallet was in the directory could pay no listed firm.

**Cause.** It wanted every listed wallet's signature from the connector, but the group wallet signs afterwards, in the gateway.

**Fix.** It checks the signatures once its own are added. The order has not left the process by then.

**Test.** `ConnectorFaultsTest.aGroupWalletThatTheDirectoryListsSignsInTheGateway`

**Cost.** One more signature is verified.
