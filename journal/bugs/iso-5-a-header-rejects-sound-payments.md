# iso-5: a fault in the header gave `RJCT`, and the transaction was paid later

**Found by** a test of the gateway from outside.

**How it showed.** A header had a malformed date. Its sound transaction got `RJCT NARR`, and `ACSC` once the header was mended.

**Cause.** The header's dates were read as part of each transaction.

**Fix.** They are checked with the message, and give exit code 2. So do the two other faults that a header can mend: a date that differs from the header's, and a time without any date.

**Test.** `FinalityTest.aFaultThatAnotherHeaderWouldMendGivesNoStatus`.

**Cost.** One transaction with either of those two faults holds up its whole message.
