# ports-9: liars' reads of old history could take a whole core, however small the machine

**How it showed.** With 22 validators on three cores, `faults/read-history.toml` cut the receipts by a third, and half of them took over 10 s.

**Cause.** C8 gave each of a peer's lines 1/(f+1) of one thread's time, whatever the machine.

**Fix.** Each kind of line also has a budget of CPU time: 1/16 of `resources.planned_cores()`. A line is sure of 1/(f+1) of that, and may use what the others leave, so a lone peer that catches up gets it all.
A read ends after 250 ms' worth of the budget, which keeps the rests short. The charge is the thread's CPU time, since waiting for a core would inflate the wall time just when the machine is busy.

| 22 validators, 3 cores, 1,500 a second | acked a second | p50 | CPU of `serve`, for each transfer |
|---|--:|--:|--:|
| before, no fault | 1,527 | 0.8 s | none |
| before, `read-history` | 966 | 10.2 s | 37 of 118 µs |
| after, no fault | 1,501 | 0.8 s | none |
| after, `read-history` | 1,414 | 2.2 s | 5 of 82 µs |

Each is one run on a busy machine. The fault also crashes a leader. We did not run 100 processes.

**Tests.** `c8_liars_reads_leave_a_third_of_a_core_time_for_consensus`, and `c8_a_peer_that_catches_up_gets_the_cpu_that_others_leave_and_its_share_among_liars`.

**Cost.** With fewer than 16 cores, a validator may serve refills and newcomers more slowly. The simulator does not model this budget.

**Rejected.** A lower priority for the threads. It helped only in part, and honest catch-up shares those lines.

**Review.** By reading only: the changed test is stricter than the one that it replaces, with both kinds of line and a limit of 0.14 of the CPU in place of 0.5.
