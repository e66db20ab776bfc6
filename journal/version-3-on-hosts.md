# Version 3 on 100 hosts

## The questions

One machine of 32 cores cannot carry 100 validators at the target rate, and the simulator only models the costs that we know of.

1. With statements, credit and rolling checkpoints, what are the waits and the CPU at 150,000 a second, in turn with 0ee91255?
2. Do the default parameters carry 300,000 a second on four vCPUs? If not, which thread or device stops them?

Both depend on the number of validators, so they need all 100.

After the first run, a third: which of history's reads, the horizon and patience, the batch interval and the hints make it so much slower than 0ee91255?

## The runs

Each is one run of 18 to 40 s on 100 hosts of 4 vCPUs, with the reference round trips. P1 to P7 held in each that was checked. The reports are at `git show 57083689:results/many-hosts/version-3`.
Other tenants took over a core from about a tenth of the hosts, which is most of every p99 here. **The two sets ran on different hosts, and nothing was repeated, so differences of a tenth mean nothing.**

| set | build | batches every | p50 / p99 ms | cores | refusals |
|---|---|--:|--:|--:|--:|
| 1 | 0ee91255 | 160 ms | 663 / 967 | 1.46 | 23,000 |
| 1 | 8dbd7d28, the first with all three redesigns | 80 ms | **2,662 / 5,693** | 1.64 | 3,190,000 |
| 2 | mended | 80 ms | 732 / 1,180 | 1.53 | 6,200 |
| 2 | mended, horizon 2 s, patience 250 ms | 80 ms | about 605 / 967 | 1.5 | 5,200 |
| 2 | mended: **kept** | 160 ms | 630 / 931 | 1.36 | 1,200 |
| 2 | mended, that horizon and patience, no hints | 160 ms | 665 / 1,052 | 1.42 | 4,000 |
| 2 | mended, offered 300,000 a second: **188,000 carried** | 160 ms | 7,356 / 11,805 | 1.75 | 2,905,000 |

"Mended" is 2b471676 with the first fix of [the review of flow control](review-of-flow-control.md), and switches for the three values, which we did not keep. Only the second set had `deploy/sysctl.conf`.
In the fourth row one host's check ran out of time. Its figures are from the other 99, it has no report, and its promises count as unchecked.

## Why the first build was four times slower

The simulator had said 593 / 736 ms. It charges nothing for history's reads, nor for the tunnel that gives these hosts their round trips. So it had cores to spare, and the hosts had none.
Once they were late, three things fed on that:

- The batch cache dropped batches that the executor and the cutter still needed, so they [read the log again](history-off-the-hot-path.md). Disks were read at up to 1 GB/s.
- A validator that lagged stopped reading honest authors, and then had to fetch their batches: 9% of all bytes.
- Batches every 80 ms doubled the messages, and made [blocks of 54 kB](compact-blocks.md), which doubled the leader's traffic.

We mended the first two and shortened the blocks at once, so we do not know what each gained by itself.
Our wrong guess was that credit's horizon and patience were too short. Longer ones gained nothing that the noise does not cover, and we left them.

## Batches every 160 ms again

At 80 ms the median can be 40 ms better, but a validator needs 0.17 more cores, and these hosts have none to give. In the third row an honest leader was deposed three seconds after the step from idle, and we did not find why.
So the default is that of 0ee91255 again. Where machines have room, an amendment can halve it.

## What is left

The statements have saved about what chunks, the archive and the signer cost, and no more. A transfer takes 9.1 µs, against 9.8:

| µs a transfer | 0ee91255 | now |
|---|--:|--:|
| checking and making signatures | 4.9 | 3.1 |
| history and checkpoints | 0.2 | 1.4 |
| links | 1.8 | 1.8 |
| executor and results | 0.9 | 1.0 |
| write log | 0.9 | 0.7 |
| core and API | 1.0 | 1.0 |

At 188,000 a second the hosts were full: 1.75 cores for the validator, 0.65 for the tunnel, and the rest for the kernel's disk threads, the generator and other tenants. 0ee91255 carried 266,000 on other such hosts, so **the ceiling has probably fallen.**
Each byte is now written three times and read three times, on one disk. And overload still costs more than it should: a transfer takes 9.5 µs although the fixed costs are spread over more, since late batches need bundles and signatures again.

To try next: the archive on a device of its own, to tell the disk's share from ours; one read-back in place of three; a profile of the 2.9 µs of checks, of which client signatures should be 1; and no bundles while a quorum is only slow.
