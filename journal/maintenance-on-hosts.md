# Maintenance and withholders on 100 hosts

## The question

What do restarts of all 100 validators in waves of ten, and then a change of all keys, cost clients at 150,000 transfers a second? The limits are no gap in receipts of over 2 s, and no wait of over 5 s. And is a third that withholds worse than a third that is dead?

One machine cannot say. It carries a tenth of that load with 100 validators, and the cost of a restart is the catching up, which grows with the load. The cost of new keys grows with the committee.

## The first runs: 57083689

100 hosts of 4 shared vCPUs (Zen 5), by [the usual method](where-the-time-goes.md#method). Other tenants took 0.2 cores from the median host. Each figure is one run, and every host's check finished and found nothing.

Ten validators got SIGTERM every 8 s from second 7 on, and started again 3 s later. All changed their keys from second 89 on.

| | measured | limit |
|---|--:|--:|
| acked | all 16,505,267 | all |
| p50 / p99 | 702 / 1,543 ms | |
| longest gap in receipts | 0.56 s | 2 s |
| longest wait | 3.35 s | 5 s |
| worst second's p99, in the waves | 1.8 s | |
| worst second's p99, in the change of keys | **2.2 s** | 2 s |

Two things were wrong with this run. The keys changed in three handovers, in seconds 96, 105 and 116, and the load ended in second 110. And the node ran inside the lab's program, with the timing hook, although we meant to run the shipped one.

Our wrong guess: the simulator had given 5.5 s for the change of keys, and we expected the hosts to be nearer to that.

Then a third withheld their batches and read old history from second 7 on, while three others had half of their CPU. Every transfer was acked, at 1,011 / 5,145 ms.
A second's p99 was 6.2 s at the onset, and 1.2 to 1.4 s from second 20. It was 6.2 s again in second 27, and the lead changed twice just after that. We did not trace that second rise.
Of the ordered transfers 3.9% were repeats, and an honest validator served a third of the log's size to others. With a third dead, those were 0.4% and nothing.

## The release: 2ddc45d4

These hosts were [a worse set](where-the-time-goes.md#the-third-table-the-release) (Zen 4), and ran the shipped program. The load lasted 122 s. **The limits were missed.**

| | measured | limit |
|---|--:|--:|
| acked | **81%,** or 114,000 a second | all |
| p50 / p99 of those | 1,437 / 19,399 ms | |
| longest gap in receipts | **4.0 s** | 2 s |
| longest wait | **26 s** | 5 s |

**Host 10's check did not finish in 300 s.** Other tenants took 2.5 of its cores, and it had read back two thirds of its log. The other 99 found nothing, and their logs agree. The lab makes no report without every host, so these figures are of 99 banks.

For six waves all was carried, and a second's p99 was 1.1 to 2.8 s. But these hosts had no cores to spare, and many of the restarted never caught up. Those that were down or over 3 s behind were 18 in second 22, 34 in second 54, and 65 in second 88.
Once they were over a third, the load was no longer carried. The keys then changed in seven handovers, of which four came after the load.

The lab's waves follow the clock. [An operator's turn](../docs/operations.md#maintenance-one-validator-after-another) waits until enough members are whole, which should have held the later waves back. We did not run that on hosts, and had no time for a lower rate.

With withholders and three slowed hosts, for 30 s, every transfer was acked, but only 132,000 a second while the load lasted, at 1,940 / 13,574 ms. The longest gap was 0.9 s, and 3.3% of the ordered transfers were repeats. Every check finished, and found nothing.
That is no worse than a dead third on these hosts, and both are far from 1.5 s. A third that is slow, or that flaps, has not run on hosts.
