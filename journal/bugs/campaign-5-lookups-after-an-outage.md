# campaign-5: after a long outage, a flood of lookups kept receipts from resuming

Mended by [one scheduler](../one-scheduler.md): every read and every refused call now waits for a turn, however long that takes. The rest of this note is from before that.

**How it showed.** In the outside review's checker (`git show 57083689:results/promise-runs.md`), all four disks were full for over a minute, and all validators restarted. The next receipt took 22 s, and in other runs 35 and 21 s. P6 allows 10 s.
Over 20,000 overdue transfers were each looked up twice a second, and the validators got 0.7 of a core between them. At a tenth of the rate, the same fault costs 1.7 s.

**A wrong turn.** The checker then ran out of open files, so we let it make only 4,096 lookups at once, and it passed. That is a lighter load, and proves nothing. The rules of [limits-16](limits-16-overload.md) did not help either,
and the simulator could not show the bug, since it has no connections.

**Cause.** We pinned four validators of a development build to one core, and read each thread's time from the kernel. After the restart the `api` and `read` threads took over half of the core, and later 95%.
The checkers got 1% or less, and always waited. There were three reasons.

1. Clients that time out open new connections. Over half of the API thread's time went into those, and it fell ever further behind: [ports-18](ports-18-evicted-connections-stayed-open.md).
2. Reads ran at the highest priority, four threads for each credential, and each "expired" takes a signature. Only quotas limited them, and a quota knows nothing of the machine.
3. A call that is refused comes again at once, so refusing saved nothing.

**Fix.** ports-18, and [a share of the CPU](../../crates/api/README.md#when-cpu-is-short). A thread looks ten times a second whether checks are late. While they are, reads get a quarter of the CPU that the process gets, in equal parts for the clients.
A client whose refused calls cost more than such a part has the connections that brought them read more slowly.

| four validators on about 0.4 of one core, with 30 s more of load after the fault; one run each | longest gap | `read` threads, while checks were late | open after 90 s more |
|---|--:|--:|--:|
| before | 98.8 s | | 33,298 |
| the fix, with the limits only while checks are late | 9.3 s | about 5% | 31,149 |
| the fix as it is | 9.5 s | about 7% | 25,906 |

The machine was very busy, and the checker itself stalled for up to 6 s. The load alone needs 0.8 of a core in this build, so these validators were overloaded without any fault.
In all three runs the checker also found sums of balances wrong. It adds up only the accounts that its receipts name, and it lacked many receipts.

**On a whole core the run still fails.** These are all our runs, each on a busy machine, with the checker on three shared cores. It also relays the validators' links, unless we say "direct".

| code | longest gap of each run |
|---|---|
| before | 3.4 s (without the 30 s more), 19.6 s, and direct 4.3 s |
| the fix | 30.1 s, and direct 15.0 s and 15.5 s |
| with ports-19 | direct, 9.4 s; but our probe saw no new submission arrive for 19 s |

So these figures are no better than before, and may be worse. But in the long gaps the validators' checks were idle, and their core was not full. In the last two runs a probe of our own watched them. They were ready within about 5 s of the restart.
During the gaps they answered its submissions at once, or in 1 s at worst, and their counters showed almost none from the checker. The checker also needed up to 48 s to see on the admin port that they were ready.
We believe that it is itself overloaded, since it verifies a signature for each answer. We have not proved that. Its submissions may also have been lost with its own connections, which the flood has evicted or paused. The next step is a run in which the checker has cores to spare, and a second, modest client is the judge.

**Review: the checker is overloaded.** We made it count what it sends, and added a second client as a process of its own. That one pays four times a second with the checker's token, and four times without.
In the long gaps the checker used over 2 of its 3 cores, opened up to 14,000 connections a second and ran out of files. Its calls to submit fell from 130 a second to between 0 and 10, with the fix and without it.
So on a whole core its gaps say little about the validators. On a third of a core the bug is real.

| four validators, one run each | the second client's longest wait after the restart, with a token | without |
|---|--:|--:|
| one core, before any fix; the checker was overloaded | under 2 s | 3.3 s |
| one core, with ports-20 and ports-21 | under 2 s | under 2 s |
| the same, and the checker was overloaded on two cores | 2.4 s | under 2 s |
| the same, on 0.35 of a core, which is under half of what the load needs | **11.0 s** | **24.9 s** |

We watched the last run for only 30 s after the restart. The API's threads took a third of the CPU in it, and reads almost none.

The review also found [ports-20](ports-20-credentials-evicted-each-other.md) and [ports-21](ports-21-reads-limited-beside-idle-cores.md).

**Measured: the checker's gaps are its own.** Its relay held the validators' bytes for up to 8 s. With the relay in a process of its own, the same load on two cores left a second client without a receipt for 1.3 s at most, in four runs.
The bug on a third of a core stays open.

**What we did not do.** A lower priority for these threads. A reader that starves while it holds the ledger's lock stops execution, and the API's thread also carries submissions and receipts.

**What is left.** The API's thread keeps its priority, and a connection is never left unread for over 2 s. So a flood on many connections still takes that one thread's part of a full core, which was a third in these runs.
`refused_calls_on_many_connections_get_no_more_than_the_share` shows that, and is expected to fail. A crowd of strangers gets past the share of reads in the same way, as far as their quota allows.
A longer pause would hold up the submissions on those connections past their clients' timeouts.

**A longer pause, tried.** We let a pause last 20 s, and measured the API's thread with 1,700 connections that each repeat a refused call. The share was 0.01 of a core, in a development build without TLS; one run each.

| cores used, if a client | with 2 s | with 20 s |
|---|--:|--:|
| waits for its answer | 0.056 | 0.015 |
| reconnects after 3 s | 0.052 | 0.055 |

So it would satisfy the test's model, and gain nothing against the clients that showed the bug, which time out. A new connection's first request must be read to learn whose it is.
To accept connections more slowly would bound that, but would keep honest newcomers out instead. We kept the 2 s.

**Tests.** `lookups_get_only_a_share_of_the_cpu_while_checks_are_late` on real nodes, `lookups_and_refused_calls_wait_while_there_is_no_cpu_to_spare`, and those in `spare_cpu.rs`.

**Cost.** While checks are late, reads are slower, even if that has another cause than CPU. Submissions wait up to 2 s if they share a connection with a flood of refused calls.
