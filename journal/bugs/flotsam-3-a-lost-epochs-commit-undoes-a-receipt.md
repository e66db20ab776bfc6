# flotsam-3: a lost epoch's commit undoes a receipt in the next loss

**Found by** a test of [the fix of ebb-3](../commits-that-the-signers-keep.md) from outside, on real processes. That fix caused it. No release has it.

**How it shows.** A loss undoes an epoch whose clocks were three days fast. In a second loss, in the new epoch of that number, a member has given a receipt and lost power. The loss block drops that block.

**Cause.** Both epochs had the same number and keys, so the old commits still verified. We told them apart by their dates, which is just what [ebb-4](ebb-4-a-rejected-order-outlives-the-loss-block.md) breaks. They were lower and of later rounds, and so seemed to replace every block.

**Fix (S15).** A commit replaces a block only if it has another child of the same parent. That digest ties it to this very chain, also against a liar. No height, round or date is compared any more.

**Test.** `s15_a_commit_of_another_chain_undoes_no_block`.

**Cost.** A member must hold the highest block's ancestors before it can answer for it.
