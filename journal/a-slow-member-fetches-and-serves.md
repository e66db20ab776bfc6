# What a slow member fetches and serves

**This is built (47fd7e4a), and not merged.** We ran the simulator's tests only together with [two changes to the SDK](busy-within-a-second.md#what-was-removed-and-what-had-to-stay), and one of them failed.
A slow member [now serves at the floor](withholders-and-readers.md) all the same.

## The problem

With a third at a fifth of their CPU, validators fetched 2.3 times what they lacked. We counted the requests with a patch. Slow members made 85% of them, and 63% of theirs were second requests.
The batches were in their own queues, as pushes or as answers.

Beside liars that ask for old batches, the mean honest validator served 1.1 GB in 25 s, and had itself lacked 0.1. The starved hosts served like the others.

## The options

Each is one simulated run, with 31 validators and seed 101, of `starved-third-slow`. Bytes are for the mean validator.

| while a member is slow (L12) | fetched / lacked, MB | carried, thousands a second | p99 from second 11, s |
|---|--:|--:|--:|
| nothing | 541 / 233 | 129 | 7.3 |
| it serves one floor in all | 480 / 170 | 121 | 7.5 |
| its timeout follows the usual lateness, as a guest's does | 409 / 224 | 125 | 6.6 |
| it gives each push the longest grace | 435 / 165 | 117 | 7.5 |
| **all three** | 278 / 216 | 124 | 6.4 |

With `starved-third-withholds`, all three took the fetched bytes from 208 to 115 MB, of about 110 that were lacked, and the median wait from 1.37 to 1.17 s. The p99 stayed at 5.5 s.

**So most of the waste goes, and the waits are hardly better.** The differences in the last two columns are within what one run can show. We would keep all three for the bytes, which cost the servers too.

## What we got wrong, and what is left

- We expected a third's return to need a stricter rule for backlogs. It did not. Without starved hosts, the worst second after the return had a p99 of 1.2 s in two seeds.
  With them, once slow members step back (D21), it was 1.44 s from 5 s after the return, and nothing was fetched twice. We changed nothing for it, and did not run campaign-22 among 100.
- Our first version let a backlog take a slow member's whole floor. Liars could then have kept it from serving fresh batches. We found that by reading, and that commit leaves them half.
- Members that are not slow still serve liars their whole budget while their own batches are on time: 0.9 GB in that run. A limit for each peer would not help, since a third that returns needs as much.
- With withholders, every client's p99 is alike, and 3% of what is ordered are parcels that came back. That fits parcels which wait 4 s at a withholder. We did not trace it.
