# clients-5: the outbox paid a reference twice if its legs came in another order

**How it showed.** Alice and Carol pay Bob 1.00 each under `REMIT-1`. Drafted again with Carol's leg first, it was paid again, in all three SDKs and the command.

**Cause.** An order was filed under its first signer alone.

**Fix.** It is filed under every wallet that it debits, and under its first signer, in the order of their addresses, before anyone signs. The names keep their form, so older files are still found.
All writers use the same order. So an order that is found under one wallet is under the earlier ones too, and a rival, or a repeat after a crash, just takes it up and goes on. No lock is needed.

A sibling was the spelling: `"INV-1 "`, or `INV-1` after a byte order mark, was another reference. Such text is now refused everywhere. Trimming it would have given an old payment a new name.

**Tests.** `a_reference_is_paid_once_whatever_the_order_of_its_legs`, and its namesakes in Java and Python.

**Cost.** One synced file for each debited wallet. An order that is refused at its second wallet holds the reference for its first until it has expired.
Sorting the signers was no fix, since dropping a leg changes the set.

**Review.** No order of legs, rivals or crashes that we could think of pays twice. But the gateway misread a crash between two of the files: see [clients-51](clients-51-rejected-and-then-paid.md).
