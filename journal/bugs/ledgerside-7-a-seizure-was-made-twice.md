# ledgerside-7: a seizure was made twice under one reference

**Found by** a test of the ledger's rules from outside.

**How it showed.** An issuer seized 500.00 with an SDK and no outbox, and repeated that with `wallet seize --reference`. It took 1,000.00.

**Cause.** The ledger entered a payment or a hold without claims, but no seizure. Nor is a seizure among its issuer's debits, so no opening entry stood for it.

**Fix.** From protocol version 8, an applied seizure without claims is entered in its issuer's book, and opens that. To refuse such seizures would have been simpler, but would have stopped programs that follow the SDKs' pages.

A seizure without claims from before version 8 is in no book, and a repeat through an outbox makes it again. The log's results for those versions cannot change.

**Test.** `b4_from_version_8_a_seizure_without_claims_opens_its_issuers_book_and_enters_it`, `a_seizure_without_an_outbox_is_not_made_again_by_one`, and the checker's own replay.

**Cost.** A rule of execution in version 8.
