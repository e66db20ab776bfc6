# salvage-3: void receipts while the epoch went on

**Found by** a test of recovery from outside, on real processes.

**How it showed.** After a loss, a member was restored from a newer backup, and started without its signer. It gave an undone payment's receipt for all 30 s that we asked.

**Cause.** From version 6, any member that has come further is a witness, since a loss was taken to end its epoch within seconds. G14 or G11 could hold that up for ten minutes.

**Fix.** [The loss block](../the-loss-block.md) (S14) ends the epoch before any other block, whatever is pending. A member in the old epoch then has no witness.

**Test.** `g15_neither_a_former_limit_on_deadlines_nor_a_pending_amendment_holds_the_handover_up`.

**Cost.** See [the loss block](../the-loss-block.md).
