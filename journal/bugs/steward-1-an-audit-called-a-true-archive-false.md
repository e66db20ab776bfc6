# steward-1: an audit called a true archive false

**Found by** a test of the operator's tools from outside.

**How it showed.** After a crash at a handover, `audit --archive` exited with 7. `audit --data` of such a folder exited with 1.

**Cause.** Ordering runs ahead of execution, so the ending that the restart archived had commits beyond the epoch's last block. The audit took them for the next epoch's, and checked them against its committee.

**Fix.** The audit cuts each ending, and each seal's commit, off at the last block of its epoch, and picks the furthest ending by what is left. An ending that was read while the epoch changed is read again, so the epoch in its name is that of its commits.
A folder or archive without the handover ends at the epoch's last block, unless it shows a later block to be executed. A running validator claims execution, so it still must have the handover.
`archived` no longer counts the extra blocks, also if only the data folder has the handover.

The audit and the rebuild still have a reader each. The rebuild's writes to a store as it reads, and passes over an object that is false, where the audit must name it. We tied the two by a test instead: after a stop at each block, both must reach the same height.

**Tests.** `audited_crashes.rs` in the replica's tests.

**Cost.** None.
