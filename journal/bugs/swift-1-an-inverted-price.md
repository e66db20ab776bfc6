# swift-1: an inverted price met `XchgRate`

**Found by.** A test of the gateway from outside.

**How it showed.** With `XchgRate` 17.05, a provider whose rate was upside down gave 58.65 MXN for 1,000.00 USD, and the answer was `ACSC`.

**Cause.** Either currency could be the rate's unit. That was harmless until another firm set the price.

**Fix.** The creditor must get the amount times the rate. If only the inverse fits, the answer is `PDNG`: nothing tells whose number is upside down, and a repeat gets a new price. With `InstdAmt` in the creditor's currency, that binds, and the rate may have either unit.
We did not take the reading that gives the creditor more. Nobody could then state a rate from pesos to dollars.

**Test.** `DoubtsTest.aRateBindsInOneDirection`

**Cost.** A sender that states rates the other way round must invert them, or add `InstdAmt`.
