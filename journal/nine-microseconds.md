# Where a transfer's nine microseconds go

## The problem

On [100 hosts](version-3-on-hosts.md) at 150,000 a second, a transfer cost a validator 9.1 µs. The target was 6, and **we missed it.** No single item is large, and the changes below take off about a tenth.

## The 2.9 µs of checks, and the floors

These are shares of one host's profile, so allow a fifth either way. The floors are for today's rules, from micro-benchmarks on an undisturbed core of an EPYC with IFMA.

| µs a transfer, in the workers | measured | floor | how the floor comes about |
|---|--:|--:|---|
| client signatures | 1.07 | 0.3 | 40 of 100 check. Six vector additions and SHA-512 take 0.7 µs |
| BLS | 0.66 | 0.3 | four checks a block: proposal, votes, commit votes, results |
| ids and fields | 0.25 | 0.1 | seven blocks of SHA-256 at 14 ns |
| own clients' signatures | 0.15 | 0.03 | 1% of the traffic, but in groups of six, at 10 µs each |
| kernel: wake-ups and interrupts | 0.5 | | |
| the rest, statements included | 0.3 | | |

We had guessed that statements were a large part. Their 67 signatures a block come to 0.02 µs.

## What each change gains by itself

| change | before | after | measured on |
|---|---|---|---|
| The batch verifier reduces scalars only as far as it must, sorts all windows side by side, and copies fewer points | 2.02, 2.44 µs | 1.70, 1.70 | 240 signatures with hints, best of 1,000 |
| the same | 1.79, 1.77 | 1.53, 1.41 | 480 signatures |
| Wallets, leaves and nodes are hashed in step, without turns | 26, 26, 43 ns | 14, 15, 28 | each hash, best of 3,000 |
| Accounts are looked up 64 transfers at a time | 538, 474, 503 ns | 462, 438, 408 | the executor's CPU in the `backlog` example; includes a little of the row above |
| A busy submission stream sends every 5 ms | 2.43, 2.52, 2.50 µs | 1.90, 1.72, 1.66 | the API's thread, in the ten validators' runs below |

We did not measure these alone:

- **Fewer wake-ups.** The batches' lane looks at its sockets every 4 ms and the control lane every 1.25, where both had 0.5. What the core sends now leaves at the end of its turn, so only reading waits.
  Batches that arrive together share one wake-up of the core, of a worker and of the log.
- **One Miller loop for both pairings** of a BLS check. We estimate 8% of the check.
- **One sweep through a batch** before its transfers are walked, since another core received it.
- **Admission prefetches** ids and senders, as the executor does.

[Prefetching six transfers ahead](compact-rows.md) had failed because the prefetch instruction itself waits for the page tables: a fifth of the executor's samples were on one such instruction.
Between two transfers only two of these waits overlap. In a tight loop, more do.

## Together

Ten validators on four shared cores, each with the clients, batches and blocks of one among 100. Fixed costs weigh ten times as much as there. 48063309 and the new code ran in turn, and P1 to P7 held.
The new code also has holds and the cheaper chunker, which is 0.1 to 0.3 of the gain.

    tidewater-lab bench --validators 10 --rate 15000 --seconds 12 --wallets 200000 --batch-interval-ms 160 --block-interval-ms 80 --dir /dev/shm

| | before | after |
|---|---|---|
| µs a transfer | 19.9, 19.6, 18.5 | 18.3, 16.1, 16.1 |
| workers | 7.8, 8.0, 7.6 | 7.4, 6.6, 6.8 |
| executor | 1.04, 0.97, 0.91 | 0.79, 0.69, 0.69 |
| p50, ms | 289, 291, 253 | 265, 245, 238 |

31 validators at 46,500 a second on another machine, whose host was busy, took 28.2, 19.3 and 25.5 µs before, and 17.5, 26.6 and 19.0 after. Each figure over 25 is a run that fell behind. That shows nothing.

One run on 100 other hosts had all but the hashing in step and the grouped look-ups. The workers took 2.57 µs for 2.94, the API 0.27 for 0.36, and the control lane 0.77 for 0.84.
**The batches' lane rose from 0.96 to 1.24.** The executor, where only holds were new, rose by a sixth as well, and a tenth or more of the lane's time went to clearing fresh pages. We have not ruled out the longer gap.

## The executor waited for its helper

On hosts that were full, the thread that hashes results ran for 0.06 of the time and waited for a core for 0.70. It was a pool of `rayon`, which yields the core while it looks for work, and a block could not end until it had run.
Now it sleeps on a channel, and the executor does whatever it has not done.

Beside four spinning processes, a backlog went at 522, 530 and 499 thousand a second before, and at 564, 494 and 473 after. So **we could not show a gain** on one machine. We kept it because it takes one starved thread off every block's path.

## What gained nothing

| tried, one run each | µs a transfer | page faults | peak MB |
|---|--:|--:|--:|
| four validators at 40,000 a second | 14.4 | 952,000 | 520 |
| the allocator keeps freed pages for 30 s | 14.3 | 698,000 | 572 |
| and the whole heap lies in [huge pages](huge-pages.md) | 13.9 | 206,000 | 697 |

Narrower windows in the batch verifier were 5% slower, and building it without overflow checks gained under 2%.

## The smaller targets: missed

**A backlog** executes at 0.90, 1.11 and 1.17 million a second on four shared cores, and at 0.93 to 1.20 on eight of the other machine. The target is 2 million, or 0.5 µs for each thread.
The executor now fits, with 0.44. Reading, checking and naming the batches takes 0.55, and the chunker 0.8. Each would need a second thread.

**One client and one validator** carried 225,000 to 303,000 a second of 600,000 offered, before and after alike. The generator ran seconds late, and five runs of six had no refusal, so admission's own limit is still unknown.
A client spends about 8 µs on a transfer with signing, and no function has over a tenth of that. The validator spends 2.6 in the API, 1.3 in the core and 1.3 on receipts. Its largest items are cache misses in three tables of ids.

## Not built

- **Checking the proposer's signature only for evidence** would save a quarter of the BLS checks, or 0.15 µs. It changes a rule of ordering.
- **Checking commit votes and results together** would save 0.08 µs, if they were ready at the same moment.
- **Reading batches only shortly before each statement.** Groups of 1,000 signatures cost a fifth less than groups of 240. But flow control would take the wait for a queue.
- **Our own TLS records,** to spare two of the library's copies: about 0.1 µs.
- **Weights of 64 bits** would save one addition in six, and weaken the check.
