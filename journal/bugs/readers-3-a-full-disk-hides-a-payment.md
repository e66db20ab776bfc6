# readers-3: on a full disk, a paid reference was an error

**Found** by a test of readers from outside.

**How it showed.** The repeat of a paid `send` exited with 1, and Python's `submit_many` lost its 60 receipts. With its signer down, a paid reference exited with 1 too (banks-13).

**Cause.** Rust wrote a scratch file even for an order that was stored. All three SDKs failed if they could not write their cache of debits. The command took only a failed reading for a doubt.

**Fix.** A stored order is only read, and the cache's errors are ignored. With a reference, a failure of the signer, the pass or the storage exits with 6.

**Tests.** `test_a_file_of_debits_that_cannot_be_written…` in `test_references.py`, through all three outboxes, and `test_a_paid_reference_is_no_error_on_a_full_disk_or_without_its_signer`.

**Cost.** None.
