# members-1: after `accept-loss`, an outbox paid nothing new, and later paid twice

**Found** by a test of members' procedures from outside. It is also known-104, and the outboxes' part of known-103.

**How it showed.** An outbox had read debits that the loss undid. New references then ended in "unknown". Once other payments had brought the count back to its cursor's, it read nothing, and paid one of those again.

**Cause.** A cursor was a height and a count, and the ledger uses both again.

**Fix.** A cursor also has its block's timestamp. Each reading has f+1 validators sign the timestamp at that height, and begins anew if it differs.
The last debit's id would not do: the same signed order can be applied again on the new branch, after other debits. And one liar can show an abandoned receipt.

Two more things rested on abandoned blocks, in a process that runs through the loss:

- Receipts that stand for a statement if they are as many as the count. Their blocks are checked too. One block vouches for those less than 1 s before it, since no recovery is that quick.
- A client asked for no height below its newest receipt's, so it could read nothing until the log had grown back. That floor lapses after 20 s, when the limit on an answer's age takes over.

**Tests.** `test_outboxes_are_right_after_a_loss…` in `test_references.py`, through all three outboxes; `test_an_outbox_that_runs_through_a_loss…`; the tests in `witnessed.rs`.

**Cost.** One more signed read for each account in each reading, and one for each run of receipts. The lines of `*-paid` and the connector's cursors have a new form. Old ones are only a cache, so they are ignored, and the debits are read again once.
