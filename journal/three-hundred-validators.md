# Three hundred validators that could not elect a leader

## The problem

We ran 300 validators (39da417) on hosts of one virtual CPU, with batch and block intervals of 2,000 and 1,000 ms. Each validator got about a quarter of a core.
The simulator had predicted a median of 3 s. Instead receipts stopped for 49 s at 5,000 transfers a second (`git show 57083689:results/many-hosts/300-validators-5000.json`),
and for 37 s at 300 a second (`git show 57083689:results/many-hosts/300-validators-300.json`).

We first suspected the many timeouts and pings. But in the second run they were under 1% of the bytes. Proposals were 518 MB for each validator, at 150 KB each.
So each validator sent 45 MB in every election. The logs show no new leader between rounds 6 and 17.

## The cause

Slow links reproduce this cheaply. The network below is healthy until its leader is killed, and then gave no receipt for 35 s:

    printf '[[fault]]\nat_s = 10\nkind = "crash"\nwho = "next-leaders:1"\n' > crash.toml
    tidewater-lab sim --validators 61 --seeds 0 --faults crash.toml --rate 60 --seconds 40 \
        --link-mbit 5 --batch-interval-ms 2000 --block-interval-ms 1000

The intervals in genesis said that the machines were slow, and the timeout followed them to 2.4 s. **The election's window stayed at 350 ms.** It followed only
the round trips of pings, and those mostly missed the bursts of candidates. Each validator voted for the best candidate that it had so far, and the vote split.
Meanwhile more certificates were announced, so the next candidates were larger. Backoff begins only at the 13th round.

## Options

The longest gap between receipts in that run, for seed 0, or seeds 0, 1 and 2. At 3 Mbit/s a leader can only just send its blocks.

| change | 5 Mbit/s | 3 Mbit/s |
|---|---|---|
| none | 35, 32, 33 s | 34 s, with no crash at all |
| backoff from the third round | 30 s | |
| candidates of at most n/2 certificates | 28 s | |
| only about 16 candidates are full | 46 s | |
| the window is at least the block interval | 3.9 s | 34 s |
| the window grows with the certificates that wait | 4.0 s | 5.2 s, but 21 s with 16 full candidates |
| the window is at least the batch interval | 3.7 s | 32, 15, 4.6 s |
| the same, with at most n certificates in a candidate and 2n in a block | | 4.4 s |
| **the same window, and only about 16 candidates are full** | 3.6, 3.6, 3.5 s | 4.4, 4.4, 3.9 s |

A leader must send one certificate of each author to everyone in a batch interval, and a candidate is about that large. So the batch interval is the natural window, and all validators agree on it.
With 100 validators it is 160 ms, and the window stays at 350 ms. With 300 and the usual hosts, the window grows to 480 ms.

A validator knows its ticket before it proposes. If that is unlikely to win, it now stands with an empty block. The winner is the same as before, and what a validator receives
no longer grows with n². We preferred this to smaller candidates, because L5 deposes a winner that leaves out an announced certificate.

With 300 simulated validators on links of 120 Mbit/s, the old rules failed ten elections in a row, as the real hosts did, and gave no receipt for 34 s.
The new rules need one election, and the gap is 3.6 s (one seed).
In the fourteen `leaders-` situations no gap moved by more than 0.05 s (31 validators, three seeds each).

## What is not mended

- **This has not run on such small hosts again.** We reproduced slow links, and the real hosts lacked CPU.
  Later, [300 validators with 1.3 vCPUs each](the-first-target.md) replaced a dead leader in one election, with a gap of 2.6 s.
- **A network in which no host can keep up as leader still stalls.** At 2 Mbit/s the gap is 29 s, and was 33 s. Authors do not make fewer batches when ordering is the limit.
  The real leader had to send 10 MB/s with a quarter of a core, and we do not know whether it could. Genesis allows no interval above 2 s, so such a committee needs better hosts.
- With long intervals, an election in which some validators do not stand now takes up to 1.65 s longer. We did not measure the attacks on leadership with such intervals.
- The SDK's clients drew 346,000 refusals for 7,400 transfers during the stall. We did not look into that.
