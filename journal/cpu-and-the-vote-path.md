# What is left of a validator's CPU, and of a vote's wait

## The problem

A validator among 100 took 1.38 cores at 150,000 transfers a second in 5a038357, and 1.26 after [the last changes](winning-back-cpu.md). The target is 0.9, and the roofline 0.4. **We missed it again.** [The totals](#together) are below.

This is where the 1.26 went, by `perf` on two of [100 hosts](where-the-time-goes.md) with IFMA. There are about 50 samples for each 0.01.

| cores | work |
|--:|---|
| 0.36 | workers: client signatures 0.14, the four pairings of a tick 0.07, ids 0.03, interrupts and wake-ups 0.05 |
| 0.22 | chunks, cuts and the archive |
| 0.18 | the executor and its results |
| 0.15 | the batches' lane: the kernel 0.07, BLAKE3, AES and TLS's copies 0.02 each |
| 0.12 | the control lane: the kernel 0.06, polling futures 0.03 |
| 0.10 | the core, of which the kernel has 0.03. No function has a twentieth |
| 0.09 | the log |

The hosts' tunnel took 1.1 cores more. Nothing but client signatures is worth a tenth of a core.

## The rigs

One machine cannot run 100 validators at the target. So we used two rigs on a quiet EPYC with 32 vCPUs and no IFMA. Both have the target's batches of 120, and P1 to P7 held in every run.

    tidewater-lab bench --wallets 200000 --via --dir /dev/shm --cores-per-validator 4 RIG
    --validators 25 --rate 37500 --batch-interval-ms 80 --block-interval-ms 80 --wan networks/kelpline-wan.toml --seconds 13 --warm-up 4
    --validators 100 --rate 15000 --batch-interval-ms 800 --block-interval-ms 800 --seconds 17 --warm-up 6

The **25** have the real timers, and so the real number of wake-ups. The **100** run ten times slower, and have the real number of messages in each tick. Timers that do not slow down, such as pings, weigh ten times too much there.
Except in the totals, the builds were told to start the threads of four cores. The first run on each fresh machine was slow, probably because its memory was new. It is marked †.

## What each change gains by itself

| change | measured | before | after |
|---|---|---|---|
| Own clients' checks gather until the next batch (62f229b4) | the 25: cores | 0.96†, 0.78 | 0.67, 0.66 |
| | p50 / p99, ms | 534 / 679†, 521 / 652 | 522 / 647, 522 / 646 |
| Each direction of a link has a task of its own (d45b3324) | the 100: control lane, µs a transfer | 2.22†, 1.79, 1.86 | 1.65, 1.62, 1.57 |
| | the batches' lane | 3.44†, 1.87, 1.89 | 1.90, 1.86, 1.89 |
| SHA-512 in four lanes of AVX2 (806bae2f) | µs for 500 bytes, on a busy Xeon, best of 2,000 | 1.61 | 0.94 |
| No spare checkers in a bare quorum (24224024) | checkers among 67 survivors | 40 | 34 |

At the target, the gathering is worth 0.12 cores without IFMA, and we estimate half of that with it. The tasks are worth 0.03, and SHA-512 0.04 where it applies.
Six fewer checkers should save a survivor 0.025 cores with IFMA. We did not time that, and it begins only 30 s after a fault, since until then authors are cautious and name 34 live checkers anyway.
Each share of a block's results had all earlier ones compared again. 197e455f ends that, for under 0.01 cores, and we did not time it either.

**A frame woke too much.** A connection was one task, inside the `select!` of its dialler, inside that of its listener. So each frame polled a channel, two watches and a set of futures before it reached its socket. With 99 peers, all of those are cold.

### Why the gathering had failed a test

`only_starved_scenarios_pay_for_chunks` subtracted the total cores of two simulated runs, and expected the chunker's 0.044, within 0.015. We had blamed the size of a short queue. That was a wrong guess.

| six seeds each | the difference, least to most | the chunker alone |
|---|---|--:|
| gathering, below 256 transfers | 0.035 to **0.069** | 0.044 |
| the same limit, and no gathering | **0.019** to 0.056 | 0.044 |
| gathering, below 128 (kept) | **0.029** to 0.053 | 0.044 |

Four validators make 37 to 40 blocks a second, by chance, and two blocks cost 0.025 cores. So one run in six failed, whatever had changed. The test now pins the chunker's own time in each of four seeds, and keeps its old bounds for their mean.

## What lost

### Fewer hops for a vote

On a robbed host, threads waited for a core five times as long as they ran, and a bare quorum waits for the worst host three times. A vote passes through a dozen wake-ups. So we expected much from taking a block's four checks off the workers, whose priority is low.

08a5f92a changed their place every 4 s on 31 hosts, so the same hosts and neighbours served each design. These are ms from a proposal's arrival to the vote, as p50 / p90, in one run of each kind.

| the checks run on | calm | a third down: the four slowest hosts | the other 17 |
|---|---|---|---|
| the workers (kept) | 14.5 / 31 | 24.5 / 66 | 9.4 / 25 |
| two threads at the core's priority | 13.9 / 31 | 30.6 / 86 | 10.1 / 24 |
| the core thread (14e4c318) | 13.7 / 31 | 26.5 / 76 | 10.2 / 28 |

**Neither gained anything,** and c4203ed8 removed both. On the slow hosts a check took 6 ms wherever it ran, since no priority helps on a core that has been taken away. The voting log then took 9 ms, and the signer with its own sync 12.
In a small trial with spinning threads, shorter time slices (`sched_setattr`) gained no more than a higher priority did.

### Waiting longer, and the rest

| tried | rig | cores | p50 / p99, ms |
|---|---|---|---|
| as it is | 25 | 0.666, 0.655 | 522 / 647, 522 / 646 |
| 5 looks at the batches' sockets in a tick, not 10, and groups of 2,048 signatures | 25 | 0.644, 0.628 | 532 / 660, 530 / 657 |
| 3 looks | 25 | 0.622, 0.607 | 536 / 666, 536 / 664 |
| 16 looks at the control lane, not 32 | 25 | 0.647, 0.643 | 530 / 654, 528 / 656 |
| the whole heap in huge pages, for 120 MB more | 25 | 0.661, 0.647 | 524 / 652, 523 / 653 |
| a tick of 80 ms, on a busier host, with 14e4c318 | 25 | 0.742, 0.742 | 539 / 680, 537 / 674 |
| **a tick of 40 ms,** in turn with those | 25 | 0.965, 0.956 | 528 / 681, 522 / 657 |
| groups of 512 signatures | 100 | workers: 6.76†, 5.01, 5.19 µs | |
| groups of 1,024 | 100 | 5.16, 5.11, 5.06 µs | |
| the usual release build | 100 | 0.197, 0.192, 0.192 | |
| one code generation unit for each crate | 100 | 0.192, 0.194, 0.193 | |

- **Fewer looks** sell 10 ms of the p99 for 0.025 cores. A starved host gains nothing by them, since its work gathers anyway.
- **A tick of 40 ms** gained 13 ms at the median, where the model had promised 30 to 50. It cost 0.22 cores among 25, and would cost more among 100.
- **Groups of 1,024** gained nothing that we could measure. They also took one simulated p99 with a third down to 1.535 s, where 1.5 is allowed.
- **Signing with AWS-LC** took 17.6 µs where our library takes 15.6.

## One proof for a range of receipts: not built

One of 16 validators took 40,000 transfers a second, in one run. It used about two cores. Its API had 0.26 of those, for submissions and receipts together, and the thread that makes receipts 0.10.
So shorter proofs could save it a tenth at most, and 150 Mbit/s of its client's link. The client [already hashes](a-faster-client.md) only where paths differ, and on the same machine one connector paid 112,000 a second. That is not worth a second format in three SDKs.

## Each interface

One run of `scripts/bench/bench-interfaces` on the quiet EPYC, in payments a second. The feed on PostgreSQL had not ended when we stopped it, 200 s after the start.

| connector: SQLite; PostgreSQL | `pay-file` | HTTP | Rust; its outbox | gRPC | Java; its outbox | Python; its outbox | gateway |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 112,000; 117,000 | 57,200 | 48,000 | 36,800; 31,000 | 30,700 | 8,000; 8,060 | 3,130; 2,550 | 1,560 |

Rust's outbox had 84% of the pipeline's rate, and 87% and 78% in two more pairs. So its target of 80% is about met on this machine, with no change of ours. Both sign on one thread there, which is their limit.
The worst gap is the gateway's, at a fifth of Java's outbox.

## Together

5a038357 and a163071c ran in turn as the 100, for 15 s each, with the threads of their own share of the machine. The new build also has all other changes since, such as those to flow control and the disk.

| | 5a038357 | a163071c |
|---|---|---|
| µs a transfer | stopped after 80 s†, 16.9, 17.8 | 26.0†, 13.9, 14.2 |
| cores | 0.23, 0.26 | 0.20†, 0.19, 0.19 |
| p99, ms | 2,136, 3,076 | 21,250†, 1,812, 1,877 |

† The machine's host took much of its CPU during the first pair.

**That is 0.81 times, by two sound pairs, where the target is 0.65.** Part of the gain needs a processor without IFMA, so with it we estimate 0.85. The later visits to 100 hosts got processors without IFMA, and cannot be compared with the 1.26.
The lab of 5a038357 has no `--books`. With `--books 1`, 16 new validators at 24,800 a second took 0.52, 0.49 and 0.47 cores, where [dbb4da46 had taken](winning-back-cpu.md#together) 0.62 to 0.70 on another machine. We did not time the ceiling.

## What stands in the way

| idea | cores, estimated | why not |
|---|--:|---|
| Sign proposals with the link key, which is Ed25519 | 0.02 | An upgrade would need both kinds of signature. Not checking the signature at all would let a leader stall a round for 2.25 s. |
| Check commit votes and results in one pairing | 0.015 | One late executor among the first 67 makes the two sets of signers differ. |
| rustls's unbuffered interface | 0.01 | It still copies each record once, and we would have to drive the handshake. The earlier estimate of 0.05 was too high. |
| Wake the core only for a vote that completes a quorum | 0.015 | It puts a rule of ordering into the links' thread. |
| Dial a dead peer on one lane, not on three | 0.025 with a third down | Every reconnection would take a round trip longer. |
| Ask the signer while the voting log syncs | 3 to 10 ms a vote | It changes S5. |

All of these together are under a tenth of a core. The roofline counts hot caches, and our threads run for tens of microseconds at a time on shared cores. To come near it takes longer ticks, or [one signature for many payments](one-signature-for-many.md).
