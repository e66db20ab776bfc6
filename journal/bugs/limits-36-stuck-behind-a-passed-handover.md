# limits-36: a validator that read its own log past a handover never fetched the epochs after it

**How it showed.** Wide seed 20330, with four validators: one was not whole 90 s after a restore that left files of two ages. It voted, but executed nothing after block 70, and served no client.
Seed 20773 showed the same in a newcomer that crossed two handovers, so that its amendment was stuck.

**Cause.** The blocks of ended epochs are fetched from the chain's end up to the nearest known last block (H5). That block was given up only when a peer's answer led to it.
Here the validator's own disk brought the chain past it first. From then on it asked for the blocks from 71 up to 68, and got empty answers. Repairs of old blocks waited behind that too. Only a restart helped.

**Fix.** Before each request, every last block that the chain has reached is given up, however it got there.

**Test.** `h5_a_last_block_that_the_chain_has_passed_holds_up_no_later_one`.

**Cost.** None.

**Review.** By reading, and by the wide seeds in [the register](../wide-seeds.md): a late reply for a last block that was given up proves nothing, and the next request follows within its timeout. We found no sibling.
