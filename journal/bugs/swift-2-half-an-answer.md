# swift-2: half an answer hung the gateway

**Found by.** A test of the gateway from outside.

**How it showed.** The connection to the bank's connector went dead after the head of an answer. The gateway printed no report.

**Cause.** The timeout of the JDK's `HttpRequest` ends with the head.

**Fix.** The whole call has 25 s, and its connection is then dropped.

**Test.** `ConnectorFaultsTest.halfAnAnswerEndsInAReport`

**Cost.** None.
