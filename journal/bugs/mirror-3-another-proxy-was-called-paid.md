# mirror-3: another proxy was called paid

**Found by.** A test of the gateway from outside.

**How it showed.** A payment to a phone number in `CdtrAcct/Prxy` was paid. An invalid transaction with its id, to another number, got `ACSC`.

**Cause.** An invalid transaction is compared in the details that it gives. `Instruction.termsOf` did not read proxies, so it seemed to give no account.

**Fix.** It reads the proxy of an account without an `Id`, as for a sound transaction.

**Test.** `CopiesTest.anInvalidTransactionIsComparedInItsProxies`.

**Cost.** None.
