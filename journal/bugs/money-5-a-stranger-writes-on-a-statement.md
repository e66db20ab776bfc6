# money-5: a stranger put a credit under his own reference on a statement

**Found** by a test of the ledger's rules from outside.

**How it showed.** Carol released Alice's expired hold REMIT-9 under INV-77. Alice's statement had +300.00 under INV-77, and no refund under REMIT-9.

**Cause and fix.** Those of [known-16](known-16-a-resolver-chooses-the-invoice.md). A stranger's reference is on no statement and in no feed, not even as `resolver_reference`.

**Test.** `hold_references` in the command's tests.

**Cost.** None of its own.
