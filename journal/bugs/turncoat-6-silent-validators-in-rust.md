# turncoat-6: with f silent, a wallet's first payment could fail at every try

**Found** by a test with paused validators, from outside.

**How it showed.** With three of ten paused, about one `send --reference` in six exited with 6 after 68 s.

**Cause.** A book that is not open can be read only at a height of the last 5 s. Each read began with the same silent validators, and a failure changed nothing in their order.

**Fix.** Whoever was silent in a read goes to the back of [the line](../one-line-for-all-reads.md). So the pages are asked of those who have just signed the head.

**Tests.** `validators_that_were_silent_in_one_read_are_last_in_the_next`.

**Cost.** None that we could measure.
