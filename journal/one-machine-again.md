# One machine again, without the pace and pooling

## The problem

[Removing the pace](intervals-in-genesis.md) and [pooling](fewer-dissemination-rules.md) made three things worse than 77cd891: small committees on one machine,
a hundred processes on one machine, and `third-returns`. We mended only a part. Real runs are on a quiet EPYC with 32 vCPUs and no IFMA, old and new in turn.
These loads saturate it, so single runs differ widely.

## Small committees: blocks follow a slow quorum

Runs of 7 to 11 s, with 400,000 wallets under load. Each figure is one run.

| | 77cd891 | before | wait for the commit (f4c780f) |
|---|---|---|---|
| 16 at 150,000/s, thousands carried | 119, 121 | 107 | 130, 125 |
| its blocks | 185, 164 | 682 | 414, 452 |
| 4 at 350,000/s, p99 ms | 202, 235, 4,669 | 235 | 223, **309, 322** |
| 4 at 200/s, p50 ms | 24.8 | 26.7 | **25.7, 25.6** |
| its cores | 1.25 | 1.49 | 1.08, 1.07 |

A leader now waits up to 100 ms while a block is uncommitted after two round trips (L2). The later runs also had the slots described below.
With 16, waiting only for the QC carried 140,000, and a fixed block interval of 60 ms carried 134,000 with the best latency. We took the rule because a fixed interval
also delays a light load. **Four validators are still slower than 77cd891.** Their batches are half as large again, but limiting the stretch to four intervals gave a p99 of 997 ms.

## A hundred processes

At 8,000 a second for 14 s, with intervals of 1,000 and 500 ms unless noted:

| | p50 / p99 ms | refusals | ms to certify |
|---|--:|--:|--:|
| 77cd891, with pooling | 508 / 716 | 0 | 75 |
| before | 7,832 / 13,206 | 89,973 | 1,045 |
| a longer timeout in the SDK (cfab672), initial window ÷ 3 in place of ÷ 6.25 | 3,125 / 6,644 | 9,408 | 644 |
| the same at 1,500 / 1,000 ms | 6,029 / 9,757 | 16,138 | 571 |
| the same at 2,000 / 750 ms | 4,665 / 7,995 | 11,883 | 754 |
| that timeout, window ÷ 2.5 | 2,150 / 3,230 | 97 | 828 |
| and slots | 1,502 / 2,292 | 0 | 421 |
| slots, and the whole window | 1,274 / 2,144 | 0 | 209 |

Longer intervals did not help. The initial window is divided by the slowdown, and so is the shortest limit on the queue. That leaves too little for an interval of a second, so validators refuse.
And authors that start together stay in step, so every batch waits for the checks of all. **Slots** give author i the moment i/n of each interval.
We first guessed that slots would be enough. With the narrow window they gave nothing: p50 was 7.3 s.

**The last row is not in the code.** It is 00ed482, which 9b32e31 takes back.
It failed `d2_copies_of_a_liars_key_change_do_not_use_up_an_authors_rate_cap`: a client waited 15.7 s, which is about the parcel timeout there. So its transfer probably went to a silent helper.
It also drops the bound on what waits for checks on slow machines (D4). The next step is to widen only the queue and the window of unexecuted bytes, and to shorten that timeout.
`git show 6e0b253:results/faults/100-validators-without-pooling.md` lists the campaign's runs, and says which build each had.
`flood-within-cap` **failed** at f11a3f6, and held with slots alone. That is one run each, on different machines.

## A third returns

`tidewater-lab sim --validators 31 --seeds 0..12 --situation third-returns`, whose limit is a p99 of 2 s:

| | seeds that fail | worst p99 s |
|---|--:|--:|
| 77cd891 | 5 of 12 | 3.0 |
| 74d3b9e | **11 of 12** | **13.3** |
| without stretching the batch interval (D3) | 6 of 12 | 15.7 |
| 350 ms of the cap uncertified, in place of 750 | 3 of 4 | 8.9 |
| 225 ms | 4 of 4 | 10.5 |

So the wide window is not the cause, as [we had thought](bare-quorum.md). The stretch explains the small misses. We [found the cause](a-third-returns.md) of the collapses of 8 s and more only later.
At 74d3b9e the other 23 situations of 77cd891 that we ran held, with 31 validators and seeds 0 and 1. We did not run `glut` or `flood`.
