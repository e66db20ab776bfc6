# final-2: eight fees hide the plain payment after them

**Found by** a reading of what our own fix leaves.

**How it shows.** Without an outbox, a wallet sends eight other payments under a reference, and then the payment itself. Its repeat through an outbox is called a conflict, or rejected if it was that before. It is not paid again under that reference.

**Cause.** A copy keeps eight paid entries for a key. Before, it kept one.

**Fix.** If a copy has all eight, and none of them repeats the order or has claimed the key, the answer is `unclear` (O2): not known, with those transfers' ids. To keep all would make each repeat of a reference that a million fees bear read a million records. See [the design](../one-place-says-final.md).

**Test.** Four cases of the table in `sdk/once.json`, and `the_plain_payment_after_eight_fees_is_not_denied`.

**Cost.** An order with other contents under a reference that eight plain payments bear is "not known" for good, where it was a conflict. It is not paid.
