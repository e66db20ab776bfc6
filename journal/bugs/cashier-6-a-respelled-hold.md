# cashier-6: `pay-file` paid a settled hold's respelled reference

**Found by** a test of the clients from outside.

**How it showed.** The hold `000777` was settled, and the row `777` was then paid. That was traced to `doubts.rs`.

**Fix.** `pay-file` no longer guesses. A new run needs the payer's own count and total, and those differ. See [the connector on books](../the-connector-on-books.md).

**Test.** `the_respelled_reference_of_a_settled_hold_is_not_paid_again`.
