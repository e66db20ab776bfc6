# disks-1: a stop took a record that it could not read for the end of the log

**How it showed.** A test of disks and recovery from outside found it. One read failed during SIGTERM. The stops exited with 0, and after the wipe 76 of 3,734 payments were left.

**Cause.** `while let Ok(..)` ended the ending at any error. A damaged batch or vote was left out in silence, and so was a gap that a start had skipped.

**Fix.** An ending has a *flaw* if a read fails, if it ends below the last stored commit or cut, or if it lacks a batch that is damaged or was executed. At a stop, a damaged vote is one too, and so are blocks that no rebuild could prove. What can be read is stored, the stop tries again, and then it exits with 1. Damage between the last seal and the last cut was never mended in the write log, so it would have failed every stop. It is now written again from the local chunk.

**Tests.** `a1_a_stop_is_clean_only_if_it_has_archived_all_whichever_read_fails`, `a1_a_stop_is_not_clean_if_an_executed_batch_is_spoiled_even_after_a_start`, `w10_the_last_sealed_block_is_written_again_from_its_chunk`.

**Cost.** A stop with a lasting flaw takes 6 s longer, and leaves three endings. A validator that knows a handover and has yet to fetch the blocks before it cannot stop cleanly.
