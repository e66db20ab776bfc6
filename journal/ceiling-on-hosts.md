# The ceiling on hosts

[Version 3](version-3-on-hosts.md) carried 188,000 transfers a second on hosts of 4 vCPUs, where 0ee91255 had carried 266,000 on others.

## The questions

One machine shares one disk and one page cache among its validators, and has no virtual network card. So it cannot say what fills a host.

1. With 16 hosts, which each move the same bytes as one of 100: what do 0ee91255 and 48063309 carry on the same hosts, and where does the time go, the kernel's included?
2. With 100: what do the changes that follow from that gain, at 150,000 and at 300,000 a second? Do uneven traffic, bursts, faults and 100 million accounts stay within their targets?
3. The tunnel that gives these hosts their round trips turned out to take a third of each. So with 100 hosts of 8 vCPUs, and each validator held to 4 of them: is 300,000 a second carried then?
4. With a third down or lying, that build was three times slower than 0ee91255. Do the fixes for that hold on hosts, and do longer runs change the figures?

Every row below is **one run**, of 18 to 30 s unless it says otherwise, and P1 to P7 held in each. Each table has its own hosts, so compare only within it. The reports are at `git show 57083689:results/many-hosts/version-4`.

## Sixteen hosts of 4 vCPUs

Offered 300,000 a second over round trips of 140 ms, 0ee91255 carried 208,000 at 10.1 µs each, and 48063309 carried 170,000 at 12.0. So the ceiling had indeed fallen, by a fifth.

## A hundred hosts of 4 vCPUs

The build is dc96a9b7 with the first changes of [goodput](goodput.md).

| offered | carried | p50 / p99 ms | cores |
|---|--:|--:|--:|
| 150,000 | all | 629 / 854 | 1.29 |
| 150,000, batches and blocks every 100 ms | all | 620 / 940 | 1.29 |
| 300,000 | 198,000 | 7,873 / 12,427 | 1.72 |

The scheduler's own counts for one host, at 208,000 a second, showed our wrong guess. We had taken the tunnel for one thread of 0.6 cores, but it has another for each peer: 1.15 cores in all.
Its kernel workers took 0.27, the generator 0.23 and other tenants about 0.35. **Half of the host was not the validator's,** and that half grows with the rate.

The same counts found a fault of ours. The executor ran for 18% of the time and waited for a core for 64%, and each block also waited for another thread, which yielded its turns. [That is mended](nine-microseconds.md).

Two unchecked trials, read from that one host: a lower priority for the validator gave 222,000, and its data in memory 119,000, since fresh pages are dear in these machines. A third, with only the archive in memory, failed in our script.

## A hundred hosts of 8 vCPUs, each validator held to 4

The build is 94aebc34. The generator has the other four, and the tunnel may use all eight. Other tenants took over two cores from a fifth to a third of the hosts.

| load | build | carried | p50 / p99 ms | cores |
|---|---|--:|--:|--:|
| 150,000 | new | all | 584 / 794 | 1.10 |
| 150,000, with 100 million accounts | new | all | 597 / 812 | 1.15 |
| 300,000 | new | all | 668 / 1,371 | 1.83 |
| | 0ee91255 | all | 960 / 2,006 | 2.04 |
| 300,000, 80% at four banks of one region, two hot wallets | new | all | 773 / 1,120 | 1.65 |
| 300,000, a fifth killed for 8 s | new | all | 785 / 2,621 | 1.74 |
| 150,000, a third killed | new | all | **2,710 / 5,091** | |
| 150,000, a third forge and withhold | new | **126,000** | **3,893 / 6,218** | 1.24 |
| | 0ee91255 | all | 1,113 / 1,973 | 1.59 |

So most of the step to 300,000 comes from the hosts, and not from our code: 0ee91255 carries it here too. The new build's p99 includes the backlog of the step from idle, and was 1.0 to 1.3 s in the second half of the run.
In the uneven run the worst bank, whose host had lost 4.4 cores, had a p99 of 2.8 s.

The simulator had given 1.25 s for a third down, with 31 hosts. We had never run a fault on hosts since statements and credit came.

## After the fixes for a bare quorum

The validators are those of 214f4f3a, with [those fixes](a-bare-quorum.md). These are other hosts of the same kind, and less crowded: a tenth lost about two cores or more. So part of the gain may be theirs.

| load | p50 / p99 ms | cores | peak MiB |
|---|--:|--:|--:|
| 150,000, for 90 s | 587 / 770 | 1.15 | 1,613 |
| 300,000, for 40 s | 626 / 974 | 1.76 | 2,893 |
| 150,000, a third forge and withhold | 871 / 1,233 | 1.41 | 1,427 |
| 150,000, a third killed | 979 / 3,424 | | 1,375 |
| 150,000, all keys change | 604 / 2,533 | 1.23 | 1,520 |

Both faults begin in second 1, and the figures leave out the first five. Those seconds had a p99 of up to 5.1 s with liars and 7.7 s with a third killed. The latter settled at 1.2 s ten seconds after the kill.
The change of keys stopped receipts for 1.6 s, and its worst second had a p99 of 3.1 s. For the next 13 s the p99 was 0.95 s, and we do not know why.

A host's 24 GB of free disk would not hold 90 s at 300,000. Bursts, real power losses, slow lying leaders and lost packets were not run.
