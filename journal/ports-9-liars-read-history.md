# ports-9: liars' reads of old history take the CPU from consensus

Open.

**How it showed.** 22 validators shared three cores, and seven kept reading old history. Receipts fell from 1,512 to 719 a second, and the median wait rose from 0.9 to 14.5 s.
It is the likely reason why `read-history` [fails with 100 processes](campaign-1-a-hundred-starved-processes.md).

**Cause.** Each peer's line gets 1/(f+1) of a thread (C8), however small the machine. Those threads run at the priority of the core, above the verifiers.

**Test.** `c8_liars_reads_leave_a_third_of_a_core_time_for_consensus` is expected to fail: 33 liars may take three times the CPU that a third of a core has.
It repeats the number of shares that `Server::empty` passes, so a fix there must change the test's line too.

**Tried.** Lowering those threads' priority from outside gave 1,284 a second. Next to try: scale the shares by `planned_cores()` as well. Smaller shares slow newcomers.
