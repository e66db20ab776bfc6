# answers-24: the console of a validator that lagged said that a committed block was not in the log

**How it showed.** By reading. An operator who looked up `block 77` read "No such transfer or block is in the log so far", if that validator had yet to execute it. The client API was not affected.

**Cause.** The console's other look-ups go through the API's reads, which confirm that the validator is current (C9). This one compared the height with the status.

**Fix.** It confirms first, and otherwise says that it is behind.

**Test.** `c9_the_console_of_a_validator_that_lags_does_not_deny_a_block`.

**Cost.** Looking for a block that does not exist takes a round trip to a quorum.

**A review,** by reading, found nothing. The height is read from the ledger itself after the confirmation, and the console's other denials do confirm first.
