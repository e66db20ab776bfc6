# money-2: a replaced key read later payments

**Found** by a test of proofs and passes from outside.

**How it showed.** A validator was paused while a wallet replaced its key and paid. It then gave the new payment to the old key's pass, in 16 of 16 rounds.

**Cause.** The pass was judged on stale state. The read then waited until the validator had caught up.

**Fix.** One function makes every read that takes a pass, and judges the pass before and after it. A member's pass is judged by the executed configuration. A validator that is cut off still serves what it has, all of which is from before the replacement.

**Test.** `a_key_that_was_replaced_reads_nothing_that_came_later`.

**Cost.** One more look-up in memory for each read with a wallet's pass.
