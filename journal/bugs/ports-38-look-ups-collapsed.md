# ports-38: under a flood of one client's look-ups, almost none was answered

**How it showed.** In runs from outside (`git show 57083689:results/promise-runs.md`) on starved cores, seeds 44003 and 44015. A client polled 26,000 expired ids with a timeout of 4 s, and got under 10 answers a second.

**Causes.**

1. A client's new calls, the pauses of its refused connections and its reads waited in one queue of the scheduler. Thousands of the first two can wait there, and only four reads. So reads got about one turn in a thousand.
2. The lines were bounded by count, and not by time. They grew until the wait was the client's timeout, so a slow read began just as its client gave up.

Our first guess was the second cause alone. Mending only that makes things worse: the refused calls come back sooner, and take still more of the turns.

**Fix.** A client's calls, answers and refusals take turns. While over 64 of its calls wait, each that has waited 1 s in a line gets `busy`. A client with fewer calls waits as before.

Answers a second in each run, on a shared and loaded machine, with a development build. Each asker gives up after 4 s, and rests 0.3 to 0.6 s between calls. Seconds 8 to 20 are counted.
The first two columns use the validator of `short_of_cpu.rs`, whose reads have only their floor, over HTTP/1. The third calls `Caller` directly, and its four threads allow 80.

| | 1,700 askers | 800 askers | 800 askers, reads of 50 ms |
|---|--:|--:|--:|
| neither | 0.5, 0.4, 0.2 | 57, 62, 70 | |
| only the bounded wait | 0, 0, 0 | 5, 5, 5 | |
| only the turns | 81, 64, 80 | 67, 69, 85 | 16, 21, 20 |
| both | 78, 53, 80 | 68, 79, 68 | 80, 80, 80 |

**Tests.** `a_read_does_not_wait_behind_its_clients_new_and_refused_calls` and `a_long_line_is_told_busy_and_a_short_one_waits_on`. Each fails without its half of the fix.

**What was left** is [known-19](known-19-look-ups-on-starved-cores.md).
