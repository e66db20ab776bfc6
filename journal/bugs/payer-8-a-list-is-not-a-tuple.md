# payer-8: Python's outbox paid an order, and called it a conflict

**Found** by a test of the clients from outside.

**How it showed.** An order whose action was `Pay([leg, fee])`, with a list, was paid by its first `Outbox.submit`, which then raised `ReferenceInUse` and named the order's own transfer. A caller that followed the manual paid again under a new reference.

**Cause.** The outbox compared the parsed action with the caller's object, and a list is not equal to a tuple. The same held for a settlement's amounts, and for a key's address in capitals.

**Fix.** The one function that makes a final answer compares encoded bytes, in Python and in Java. Converting the legs in `Pay` would have mended one field of one class, and left the next.

**Test.** `test_an_order_with_a_list_for_a_tuple_is_a_repeat`.

**Cost.** Python encodes both actions only if they are not equal as objects. [The rates](../one-answer-in-python-and-java.md#what-it-cost) are recorded.
