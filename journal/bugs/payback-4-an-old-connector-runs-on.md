# payback-4: an old connector that ran on after the migration left a false "rejected"

**Found by** an attempt from outside to break the fix of [payback-3](payback-3-a-fee-hides-a-plain-payment.md).

**Cause.** It went on moving the shared cursors, without the facts that the newer build stored beside them.

**Fix.** No answer comes from those tables any more, and the migration drops the ones that an earlier release reads before each answer. Its claims fail too, once the wallet has a book. See [the connector on books](../the-connector-on-books.md).

**Test.** `connector_answers` checks that the tables are gone, and that every answer is given without them.
