# storage-56: noted damage was forgotten if its block was not executed yet

**How it showed.** In a search for siblings of [storage-30](storage-30-whole-without-all-of-the-archive.md), and then in a test. A read found a stored block damaged before it was executed, as can happen to a validator that is behind.
The scrub ended without it, the note went, and the validator called itself whole.

**Cause.** A scrub stopped at the last executed block, on the grounds that execution would read the rest. But execution takes its blocks from memory.

**Fix (W10).** A scrub begins only when execution is at most 40 blocks behind, which it needed anyway in order to run. It also reads the noted blocks that are stored and not yet executed, with their batches.

**What failed.** We first let the scrub wait until those blocks were executed. Three tests failed, in which repairs must go on while execution stands still.

**Test.** `w10_so_is_damage_to_a_block_that_is_yet_to_be_executed`, which failed before, `w10_a_scrub_does_not_wait_for_the_blocks_beyond_the_last`, and the planted bug `scrub-ends-at-execution`.

**Cost.** A scrub reads up to 40 blocks more, and ends only once their batches are stored.

**Review.** It left the batches that no stored block names yet: [storage-61](storage-61-noted-ahead-of-the-commit.md). By reading, there is one more cost.
After a torn write, the scrub of a start with over 40 blocks to replay used to be empty. It now reads all that was replayed, so "whole" comes that much later. We did not measure it.
