# Winning back CPU: larger checks, fewer wake-ups, and doubles

## The problem

Spare CPU is what carries a network through faults. A validator among 100 took 1.38 cores at 150,000 transfers a second, and the roofline is 0.4. The goal was 0.65 times that. **We missed it.** [The totals](#together) are below.

Only two things stand out in a profile by `perf`: client signatures, and the four pairings of each tick. The rest is flat. In the control lane and the core, no function has a twentieth of its thread's time, and most samples look like misses in a cold cache.
So we made fewer and larger calls, and a cheaper multiplication. The largest gain [was taken back](#why-it-was-taken-back), and [came in later](cpu-and-the-vote-path.md).

The *EPYC* below has 32 vCPUs, no IFMA, and files in memory. The *Xeon* has IFMA, and builds kept all its cores busy. P1 to P7 held in each run of real validators.

## What each change gains by itself

### A validator's own clients

Admission checks every 2.5 ms, so at the target four signatures at a time. Those cost 22 µs each, where 75 cost 4.7. The transfers then wait 40 ms for their batch anyway.

In 5dc3b411 the author tells admission when its next batch is due, and a short queue waits for three quarters of the time until then. With ticks of 80 ms, that is one check 20 ms before the batch and about three small ones.
One check just before the batch would be a little cheaper. But if a starved host ended it late, a whole tick's transfers would miss their block.

| | before | after |
|---|---|---|
| EPYC, 16 validators at 24,800 a second: cores | 0.70, 0.61, 0.64 | 0.56, 0.53, 0.52 |
| the same: p50, ms | 110, 106, 108 | 112, 110, 109 |
| the same: p99, ms | 214, 207, 210 | 216, 212, 212 |
| simulator, 31 validators at 46,500 a second, two seeds: workers' cores | 0.26, 0.26 | 0.21, 0.21 |
| the same: p50, ms | 518, 513 | 517, 510 |

**The price:** a refusal for a bad signature, a repeat's receipt and "accepted" come up to three quarters of a batch interval later. An author that hands off does not gather, since its parcels have other beats to meet. Nor does one that refuses transfers, which has its own rule.
A further margin of 2.5 ms before the batch changed nothing (p50 515 and 514), so there is none.

#### Why it was taken back

Each version failed a test of the simulator, and we ran out of time before we knew why. We changed no test.

| version | test | finding |
|---|---|---|
| the first, which gathered under overload too | `p5_clients_that_repeat_themselves_early…` | Late over early memory was 1.58, where 1.5 is allowed. |
| no gathering while anyone is refused | the same | One seed of eight logged 0.827 of the capacity, where 0.83 is the least. |
| that on top of the one controller, with groups of 1,024 (7d9bcf78) | the same | It passed. |
| | `only_starved_scenarios_pay_for_chunks` | Chunks added 0.069 cores, where 0.03 to 0.06 are expected. |
| | `p6_no_transfer_waits_long_while_a_third_lies…` | All 20 seeds passed, so its mark of limits-21 failed. |

With the last version, the tests of `seeds.rs` did not run, and all others passed. We suspect that the last two findings do not come from the gathering itself. That commit also calls a queue short up to 256 transfers, in place of 128, and so a simulation with a weight of 128 has short queues for the first time.
Try it with 128, and without the larger groups. ([That guess was wrong](cpu-and-the-vote-path.md#why-the-gathering-had-failed-a-test): the test measured chance.)

### Polls and groups

Each look at a lane's sockets wakes that thread and the core. For batches it also wakes a worker and the log, and decides how many signatures are checked together: with hints, 120 cost 2.9 µs each, 500 cost 2.0 and 1,024 cost 1.8.
These runs were on the EPYC, all with the gathering above. Twelve validators with a batch every 10 ms see as many batches as one among 100. Their third runs are left out, because other tenants took half of the machine and p99 rose to between 0.7 and 4.3 s.

| validators and load | polls in a tick: control, batches | signatures in a group | cores | p50, ms |
|---|---|--:|---|---|
| 16 at 24,800 | 64, 20, as before | 512 | 0.56, 0.53, 0.52 | 112, 110, 109 |
| | **32**, 20 | 512 | 0.49, 0.50, 0.53 | 109, 109, 113 |
| 12 at 120,000 | 64, 20, as before | 512 | 2.01, 1.97 | 147, 143 |
| | 64, **10** | 512 | 1.98, 1.91 | 156, 139 |
| | 64, 10 | 1,024 | 1.92, 1.95 | 145, 146 |
| | 64, 6 | 2,048 | 1.91, 1.78 | 151, 141 |

We took the bold values. **Each gains 0.03 to 0.05 cores, which is about the spread of the runs.** We had expected twice that for batches, but a busy validator gathers by itself.
By arithmetic they add 4.5 ms to the mean wait, and the last row would add 2.7 more. On a real disk there should also be fewer syncs, which we did not measure.

### Doubles, where there is no IFMA

On the EPYC the workers took half of all CPU. AVX2 multiplies only 32 bits, so a product of two field elements took 100 multiplications, and its ten limbs spilled from the 16 registers.
A double holds a limb of 51 bits. One fused multiply-add gives a product's high half, and a second gives exactly what the first rounded off. So the AVX2 backend now has the five limbs of the IFMA one.
We counted 1,300 instructions for an addition of points, in place of 1,965.

In µs a signature, for the AVX2 backend on the Xeon: the best of 101, in two rounds. SHA-512 had AVX-512 in both.

| at once | integers | doubles |
|---|---|---|
| 16 | 26.8, 29.3 | 16.4, 17.9 |
| 120 | 12.3, 13.8 | 8.0, 8.1 |
| 120, with hints | 8.3, 8.2 | 5.5, 5.5 |
| 1,024, with hints | 5.0, 5.0 | 3.5, 3.6 |

The tests against Fiat Cryptography at the corners of the bounds cover it, as they did the old one. Like the rest of [our verifier](batch-verifier.md), nobody has audited it.
The first version made its constants with `bytemuck::cast`. That built in 9 s for a release, and had not ended after 4 minutes in a debug build, where LLVM's vectorizer choked on it.

### Checksums

`xxhash-rust` chooses its instructions when it is compiled, so our builds used SSE2. `twox-hash` chooses at run time, and gives the same sums. For 500 bytes in the cache, 48 to 81 ns became 30 to 38.
From memory it is 140 against 132, so the archiver gains next to nothing on the Xeon. The lab's checker keeps the old library.

### A claim in a book

**It still misses its target of 0.5 µs.** Heads are now hashed side by side after each batch, and rows are fetched in stages. The window's index also fetches the line after a row's own, and a removal from a full line moves one row, where it placed all of them again.
These are µs of `apply` in the example `throughput`, with both builds at once on the Xeon. Each is one run, and cores differed by a tenth. A plain transfer took 0.32 to 0.49.

| all claim, from | before | heads and stages | before | with the index too |
|---|--:|--:|--:|--:|
| 4,096 wallets | 1.24 | 1.28 | 1.67 | 1.58 |
| 4,000,000 wallets | 1.22 | 1.20 | 1.23 | 1.12 |

We expected 0.3 µs from the first step, since hashing and fetching had a third of the samples. They lost those samples, and the window's inserts and searches gained them. We infer that the time goes on waiting for memory, whichever instruction is blamed.

## Together

dbb4da46 and these changes ran in turn on the EPYC, for 9 s each with 200,000 wallets. **The new build has the gathering and the groups of 1,024, which the product then lacked.** It was made before the one controller.

    tidewater-lab bench --validators 16 --rate 24800 --batch-interval-ms 80 --block-interval-ms 80 \
      --cores-per-validator 4 --wallets 200000 --seconds 9 --warm-up 3 --via --dir /dev/shm

| run | | dbb4da46 | new |
|---|---|---|---|
| 16 validators at 24,800 a second, in batches of 124 | cores | 0.84, 0.64, 0.66 | 0.44, 0.44, 0.46 |
| | p99, ms | 217, 209, 210 | 212, 213, 214 |
| the same with `--books 1` | cores | 0.62, 0.70, 0.67 | 0.49, 0.47, 0.47 |
| | the executor, µs a transfer | 1.8, 1.9, 1.9 | 1.9, 1.8, 1.8 |
| 12 at 100,000, with a batch every 12 ms | cores | 2.29, 1.78, 1.77 | 1.44, 1.38, 1.40 |
| | the workers, µs a transfer | 8.7, 9.1, 9.2 | 6.0, 5.7, 5.8 |
| | p99, ms | 1,172, 180, 201 | 184, 177, 186 |

The medians are 0.67, 0.70 and 0.79 times the old ones. Do not expect that on hosts with IFMA, where the doubles gain nothing. There we estimate 0.95 times, and 0.9 with the gathering. We did not time the product as it stands, 100 validators, the ceiling or a shorter tick.

## Not built

Gains are estimates, in cores at the target: with IFMA, and without.

| idea | gain | why not yet |
|---|---|---|
| The author sends the partial sums of its batch's equation, for 16 bits of the scalars each. A checker tests a secret random mix of those, with scalars of 84 bits in place of 128 and 256. | 0.04; 0.15 | It is new cryptography, needs a new message, and leaves a forger a chance of 2^-63. |
| Read TLS records with rustls's unbuffered interface. Today a byte is copied three times after the kernel's copy. | 0.05 | It replaces the handshake's plumbing too. |
| Check and sync peers' batches a few times a tick, timed to the next statement as the own clients' are to the next batch. | 0.05; 0.08 | Signers' delays (L11) would then measure that wait. |
| SHA-512 of four messages side by side with AVX2. | 0; 0.04 | |
| Take 67 commit votes from authenticated links as final, and verify only some blocks' certificates. | 0.02 | It changes S4. |
| Check the commit votes and the results' shares jointly. A second claim costs 0.5 ms, and a check of its own 1.07. | 0.01 | |
| Check the leader's signature only when a rival block appears. | 0.02 | A leader could then equivocate without leaving evidence. |
| One proof for a client's range of receipts. | under 0.01 | It saves the client's link, but little of a validator's CPU. |

All of them together would not reach 0.9 cores. That needs fewer checkers, longer ticks, or [one signature for many payments](one-signature-for-many.md).
