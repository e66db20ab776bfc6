# listed-15: gaps of over 10 s that had no mark

**Found by** a reading of the project's records, and by a test with liars. **Traced in part.**

**Coded seed 77400074 of four** (`--wide --coded --books 0.5`) had no receipt for 12.5 s at `a2ceeff6`. We replayed it there. Its block interval is 2 s, and within the gap come a rollback, a wipe, a handover with an election, and six sudden power failures, four of them at members.
The moments between two such faults count as stable and are added up, but none lasts for 4 s. In each the network gets as far as it can: commits come at seconds 28, 32, 35 and 37, but no receipt.
One wait in it was needless. A needed member that restarts gives up two rounds, and the others waited those out with timeouts that include the block interval, and only from the next block on. In a later course of that seed this took 4.4 s.

**Fix.** Such a round is now complained of after 750 ms ([squall-2](squall-2-a-slow-disk-and-a-crash.md) has the rule and its test). The seed had taken another course before that, so it proves nothing any more.

**What failed.** A round's first block is often empty, and the next then waits a whole tick. We let it follow after 187 ms. In 150 seeds with odd intervals and handovers, the longest gap rose from 6.9 to 8.8 s, and a test of the SDK beside a liar passed its 10 s.
We did not trace why, and dropped it.

**Coded seed 41000114** had 13.2 s at 57083689, which we did not build again. It also has a block interval of 2 s, and a chain of restores, crashes and handovers.
At e1801c09 it failed in another way: one member served 3 of its last 22 transfers "at once". Those clients ask a second member after 3 s, and the mean wait at each home was 2.6 to 3.1 s, so that was the interval, and no stall. It holds since.

**Not traced:** the 10.7 and 11.2 s after a power loss of four real validators, on a machine with 170 runnable threads on 32 cores.
