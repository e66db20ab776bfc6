# Fewer copies, and fewer wake-ups

## The problem

Among 100 on shared hosts of 4 vCPUs, at 150,000 transfers a second, a validator of a2ceeff6 takes 1.5 cores. The roofline is 0.4, and the target was 0.75 times the 1.5. **We missed it.** [The totals](#together) are below.

This is `perf` on nine of those hosts (Zen 4), in cores. The last column is what the same work takes with warm caches and no wake-ups, by arithmetic.

| threads | took | of which | least |
|---|--:|---|--:|
| workers | 0.42 | client signatures 0.16, pairings 0.07, ids 0.04 | 0.2 |
| the batch lanes | 0.30 | **copies outside the kernel 0.069**, clearing pages 0.030, BLAKE3 0.020, AES both ways 0.023 | 0.08 |
| the executor and its results | 0.20 | misses in the cache; page faults 0.025 | 0.06 |
| the log | 0.14 | instructions, which only execution reads, 0.045 | 0.05 |
| the core | 0.12 | no function of ours has a twentieth | 0.02 |
| the control lane | 0.11 | the kernel, over half | 0.04 |

## What each change gains by itself

| change | measured | before | after |
|---|---|---|---|
| **Taken back:** the links open and seal TLS records themselves (cca03c68) | ten validators on a Zen 3: the batch lanes, µs a transfer | 1.81, 1.66, 1.86 | 1.47, 1.55, 1.52 |
| **Taken back:** that, and long frames are sealed where they lie (50616a65) | 100 hosts (Zen 5): copies in the batch lanes, cores | 0.016 | 0.004 |
| A lane's threads look at their sockets together (cf2fa0d6) | the example `cost`: wake-ups of the core, a second | 848, 788, 803 | 570, 664, 574 |
| Instructions are read before the sync (c36ccf5a) | the ten: the log's time over the chunker's, which did not change | 1.44, 1.32, 1.40 | 1.42, 1.38, 1.44 |
| Freed memory goes back once a minute, and not every 10 s (e5569ec6) | two validators at 40,000 a second: page faults a second, in seconds 38 to 68 | 3,900, 4,500, 2,000 | 1,500, 640, 910 |
| Ids and instructions are put off with execution (73d9f788) | not timed. By the profile, what a member that puts its past off no longer does before it vouches | 0.085 cores | |

    tidewater-lab bench --validators 10 --rate 130000 --batch-interval-ms 8 --block-interval-ms 80 \
      --cores-per-validator 4 --wallets 200000 --seconds 9 --warm-up 4 --via --dir /dev/shm

The ten had a machine to themselves, but its host's other tenants moved every thread by an eighth from run to run. `cost` and the two validators ran on a machine that builds kept busy. The longer delay was timed as ten minutes, in one run each way.

**Reading instructions earlier gained nothing that we could measure.** We had expected the write to find the batch in the cache. It stays, since it costs nothing either.
**Looking together gained less than we expected.** We had counted on groups of 500 signatures in place of 300, and on fewer syncs. But the same hosts made 9.4 joint checks and 13.0 syncs a block with it, and 9.5 and 13.6 without, and the curve's arithmetic fell only from 0.101 cores to 0.093. We infer that a crowded host gathers by itself.
The ten could not show it either, since each of their own batches ends a rest, and those came ten times too often.

### Records of our own, which lost

rustls copied each byte that came three times, through buffers of its connection. With 99 peers those are never in the cache. [Earlier](cpu-and-the-vote-path.md#what-stands-in-the-way) we had priced its unbuffered interface at 0.01 cores, since that still copies.
In cca03c68, 50616a65 and 486580a9, rustls made the handshake and handed over its keys, as it would to a kernel. All connections of a thread shared a buffer, a record was opened in it, and its content was copied once. The bytes on the wire were the same.

**On 100 hosts (Zen 5) it saved 0.02 to 0.04 of 1.28 cores, and we removed it.** That does not pay for 575 lines with a key schedule of our own, which nobody has audited. On Zen 4 we estimate 0.06, and did not run it there.

- Its tests ran against rustls in both directions, across changes of keys, and with every byte of a record changed. A rolling upgrade from a2ceeff6 held under load.
- rustls gives the traffic secrets, which the next keys need, only to a key log. A session whose keys were no longer those of its secrets had to be refused, or we would have used nonces twice.
- Padding, empty records and a key that is changed within 1,024 records ended the connection, since they cost us work that counts towards no rate.

**The copies were slow for a reason that we found late.** On a Zen 3, `memcpy` of 16 KB in the cache runs at 55 to 95 GB/s. If the target lies 5 or 27 bytes beyond the source within a page, it runs at **1.8 to 2.7**. That is the processor's string copy, which the C library uses for such sizes.
A record's header has five bytes, and long frames begin at a page. So our first version met it whenever it sent. We suspect that rustls meets it too, and that this explains the 0.069 on Zen 4.
With `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=0x40000000`, all offsets ran at over 40 GB/s. We have not tried that on a validator.

### Freed memory

[The delay of 10 s](fewer-passes.md) was meant to outlast a cut. But the resident size still rose and fell by 100 MB, and faults never settled. We infer that the allocator returns all of its slack at each interval, however lately it was used.
With the longer delay the resident size after a minute was 830 MB, against 790 to 900. A run of 25 s on hosts cannot show the gain, since its memory is still growing. The price: what a burst took is returned up to a minute later.
In the pair below, the median host ended with 1,312 MB in place of 1,263. The largest had 2,372 in place of 1,715, but it had lost two cores and executed 10 s late, which fills the cache of batches. The bound there was 31,316 MiB.

## Pairings with a bare quorum

A calm validator makes four checks a block: the proposal, the votes, the commit votes and the results. A late or missing share adds none, since a tally is checked once, when it is full.

| on 100 hosts, a2ceeff6 | blocks a second | ordering's jobs a block | results' | bundles signed | results signed |
|---|--:|--:|--:|--:|--:|
| calm, two runs | 12.7 | 3.3, 3.5 | 1.0 | 0, 0.2 | 1.1, 1.3 |
| a third down, five runs | 3.1 to 7.2 | 3.9 to 6.0 | 0.8 to 1.0 | 0.8 to 4.3 | 1.4 to 1.6 |

So a bare quorum makes fewer pairings a second than a calm one, but **more for each block.** We take the excess to be late batches' bundles (D9) and failed rounds, which came with it. We changed nothing here.

## Together

a58ccfec, and then a2ceeff6, ran calmly on the same 100 hosts (Zen 5), once each for 24 s. The new build has the first five changes, our records among them, and all others since, such as those to the disk. These are cores, by `perf` on nine hosts.

| | batch lanes | their copies | workers | log | control lane | core | executor, chunker and cutter | clearing pages | **mean of all 100** |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a2ceeff6 | 0.205 | 0.016 | 0.372 | 0.119 | 0.112 | 0.127 | 0.227 | 0.021 | **1.27** |
| a58ccfec | 0.167 | 0.004 | 0.359 | 0.105 | 0.103 | 0.125 | 0.293 | 0.053 | **1.28** |

**That pair shows no gain in all.** The five threads that these changes touch took 0.076 cores less on the nine, and 0.03 less in the mean of all hosts. The executor, whose code is the same, took an eighth more.
The new build ran first on fresh machines, and clearing pages cost it over twice as much. Other tenants also took 0.32 cores from it, against 0.22.
For what we kept, we estimate 0.97 times in a long calm run. We have no run of that alone.

## What stands in the way

Nothing that is left is worth a twentieth of a core by itself. Gains are estimates, in cores.

| idea | gain | why not |
|---|--:|---|
| Five looks at the batches' sockets in a tick, and groups of 2,048 | 0.04 | The ten took 3% less, beside the chunker's time, and waited 8 ms longer at the median in the one quiet pair. Larger groups alone gained nothing. |
| A vote waits for the next commit vote, to share its packet | 0.04, and 0.2 of the tunnel | It adds 20 ms on average, unless each sender knows which peers do not wait for it. |
| The API's thread rests between requests | 0.02; 0.05 with a third down | Every read of a client that waits for its answers would take a rest longer. |
| Two SHA-256 at a time with the processor's own instructions | 0.04, only without AVX-512 | It needs `unsafe`, of which the product has none. |
| Only the control lane dials a peer that has long been dead | 0.015 with a third down | Its return would take two round trips longer. |
| One pairing for commit votes and results | 0.01 | The two sets of signers differ, and neither should wait for the other. |
| That setting of the C library | up to 0.04 on Zen 3 and 4 | It needs a run on such hosts. |

The simulator's costs stay as they were, since the limits of its tests rest on them.
