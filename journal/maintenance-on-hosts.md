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
