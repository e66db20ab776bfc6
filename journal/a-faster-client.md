# What limits one client, and the lab

**Problem.** One Rust client stopped at 175,000 to 200,000 transfers a second, and the lab's generator took 13 to 16 µs for each.

**Causes.** A pipeline held 128,000 transfers by default. At a latency of 0.65 s that is 197,000 a second, so it is now 500,000. But the lab sets its own limit, and stopped too.
One task verifies all receipts of a validator, and it hashed each receipt's whole path, about 15 nodes. A client's transfers lie side by side in a batch, so `check_inclusions` now stops where a path meets the last.

One validator and the lab shared four cores of a busy machine, at 80,000 a second. Old and new ran in turn. These are microseconds for each transfer, from `perf`.

| change | measured | before | after |
|---|---|---|---|
| Paths that meet | SHA-256 in the client, with the transfer's id | 2.34, 2.29, 2.26 | 0.73, 0.68, 0.75 |
| The signer looks up a window's keys first | its own code, without SHA-512 and the curve | 0.74, 0.72, 0.67 | 0.21, 0.13, 0.18 |
| Both, and the record in pages | the generator's threads | 13.7, 13.2, 13.3 | 12.7, 10.3, 10.8 |

Some of the second row's gain has only moved to the look-up. The last row includes part of the reading back.

The judge now hashes ids and checks signatures on all cores, fetches accounts ahead, and forgets an id once its deadline has passed. Before, its pages were just too small to use threads, and it kept every id: over 2 GB for 45 million.
We have not measured these apart.

## On a quiet machine: the limit has only moved

32 cores, builds without link-time optimisation, 7 s of `tidewater-lab bench --wallets 1000000 --cores-per-validator 8 --author-rate-mb 400 --dir /dev/shm`. 1f0f7368 and c8dc6931 ran in turn, and every check held.
Their validators are the same, from before credit.

| acked a second | before | after |
|---|---|---|
| one client and one validator, offered 320,000 | 185,000, 190,000, 163,000 | 216,000, 209,000, 224,000 |
| four of each, offered 450,000 | 229,000, 230,000, 250,000 | 260,000, 239,000, 279,000 |
| refusals in the second row | 604,000, 413,000, 394,000 | 759,000, 831,000, 802,000 |

At 450,000 a second the generator hands over on time: its p99 is 11 to 12 ms late, as in two of the three runs before. Refusals rose, probably because the meter and the careful growth are gone and the budget is larger.

One stream still stops near 220,000, with no refusal. We did not find out whether the client's task or the validator's is the limit. Each end serves a stream with one task, so several streams to a validator are the next thing to try.
No run lasted 90 s.
