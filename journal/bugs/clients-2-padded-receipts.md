# clients-2, clients-16: the Java and Python SDKs kept what a liar had added to a genuine proof

**How it showed.** After ten payments a Java client held 807 MB of padding, and five Python receipts held 362 MB. Python also saved a handover with 30 zeros before a reserve, which Java could not read.

**Cause.** Both kept the validator's JSON as it came. Python took any number of digits in an amount.

**Fix.** A receipt, and Java's cache of results, hold only the verified fields, with each signer once. Counting the fields was no fix, since a signer may be repeated.
Python takes 20 digits, as Java does. The other way round, Java took half a surrogate pair for the `?` that was signed, and now refuses it; that has no test. It costs a small copy for each receipt.

**Tests.** `theClientKeepsNothingThatAValidatorAddsToAReceipt`, `test_a_receipt_keeps_nothing_that_a_validator_added`, `test_a_handover_that_java_could_not_read_is_not_saved`.

**Review.** We gave Java and Python 2,229 receipts and handovers with one odd value each. None gave a stray exception, and the command accepted all that either of them kept.
