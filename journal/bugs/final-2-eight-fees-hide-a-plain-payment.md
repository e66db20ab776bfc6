# final-2: eight fees hide the plain payment after them

**Found by** a reading of what our own fix leaves.

**How it shows.** Without an outbox, a wallet sends eight other payments under a reference, and then the payment itself. Its repeat through an outbox is called a conflict, or rejected if it was that before. It is not paid again under that reference.

**Cause.** A copy keeps eight paid entries for a key. Before, it kept one.

**Still open.** To keep all would make each repeat of a reference that a million fees bear read a million records. To say "not known" instead would leave every order under such a reference open for good. See [the design](../one-place-says-final.md).

**Test.** `eight_fees_do_not_hide_the_plain_payment_after_them` is marked.
