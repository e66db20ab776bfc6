# A window for each validator

## The problem

Beside equivocating leaders, one run (`git show 57083689:results/faults/failures/leaders-equivocate.json`) left 7% of its transfers
unacked while the network was idle. The honest validators had refused 221 transfers and the clients had heard 30,357
refusals, so those came from the twins. A twin starts from a copied disk, and the one whose log we read never became ready: it says
"behind" for good.

We had suspected "busy". But for "busy" there was already a patch, a scout that left the backlog every 100 ms, and "behind" went
round it. The SDK would wait for any validator that had asked for a rest, rather than use one that had taken 16 transfers
and earned nothing. And that count was cleared only by a receipt. So an honest validator that had once been slow was never
tried again, for as long as a liar kept asking. In the model that story ends as the run did, with transfers refused at their deadline.

Asking what else f validators could do found a second hole: a burst at a validator that trickles receipts was never
rescued, since that validator taught us what latency was normal. Seeded plots then broke the old code in 35 of 10,000 seeds.

## The options

- **Patch again:** send scouts for "behind" too. It would have been the third exception to a rule that let one validator's word
  keep us from another. Not built.
- **Never let it.** Each validator gets a window that only its own conduct changes, and a transfer waits only while all are
  full. That is C1 to C8, [since revised](sdk-spreading.md) (379c63b). The panel of substitutes, the rates, the scouts and
  the retry schedule went. The code is no shorter, but the bound now rests on four small parts (windows, laps,
  probes, setbacks), and the tuned judgements can only end an attempt sooner or stake more.

`PLOTS=0..30000 cargo test -p tidewater-client --lib f12_ -- --nocapture` gives the longest wait in each plot:

| | seeds | median | 99th percentile | worst | over 20 s, or never |
|---|--:|--:|--:|--:|--:|
| before | 10,000 | 1.8 s | 8.5 s | never | 35 |
| after | 30,000 | 1.8 s | 6.8 s | 12.3 s | 0 |

One story got worse. When the 33 best-liked validators turn censor, the slowest transfer takes 4.3 s, and took 3.4.

## What went wrong

- **Windows alone are unfair to the homeless.** After a stall, clients whose validator had died started from windows of one while
  the others took all the room: a p99 of 5.1 s, where the old code had 3.8. Stretching windows at once from a budget did
  little (5.0 s), since the budget was spent during the stall. Stretching them over half a second without a refusal gives 3.7 s.
- **Censors earned trust with others' work,** when a transfer had gone to several at once. We then gave no credit for those, and
  two of 30,000 plots took 17 and 20 s: the whole backlog was such transfers, and no window grew. Now they widen a window and prove nothing.
- **Our first test of C7 passed without C7.** Liars that drop one transfer in fifty are all found out at once. It takes liars
  that drop a single one, and then it waits 24 s.
- **The model liked what real processes did not.** It showed far fewer refusals under overload, and 16 real validators showed three times
  as many (27b43c5). Counting sendings by kind, most came in the first seconds. A validator that had earned one receipt and
  not yet refused was handed the whole backlog. Our first guess had been the tripling, which was a small part. 3981111 curbs both.

Sixteen validators on six cores, offered 91,000 a second for 10 s with deadlines of 8 s, as in the last step of `scripts/campaigns/overload`.
Runs with the same number were side by side (reports: `git show 77cd891:results/sdk`):

| run | | receipts a second in the burst | acked | refusals |
|---|---|--:|--:|--:|
| 1 | before | 29,200 | 561,843 | 212,857 |
| 1 | first windows | 24,986 | 545,695 | 779,047 |
| 2 | before | 23,235 | 504,932 | 195,581 |
| 2 | first windows | 22,484 | 477,041 | 522,087 |
| 2 | nearly as now | 26,698 | 527,308 | 186,599 |
| 3 | before | 31,312 | 658,655 | 225,421 |
| 3 | nearly as now | 34,660 | 705,613 | 230,697 |
| 3 | now | 32,877 | 641,688 | 207,091 |

We read that as no change. The whole script, with its search for capacity, was not run here.

## What a review found

All of our stories had liars in them. A review tried honest networks in the same model, and the windows lost to the old code:

| | before | first windows | mended |
|---|--:|--:|--:|
| 4 validators, receipts after 0.7 to 15 s: failed, of 30,000 | 0 | 7,022 | 0 |
| all unreachable for 1 s at 20,000 a second: the slowest | 3.1 s | 6.6 s | 2.5 s |
| 100 clients at twice capacity: failed, of 200,000 | 13,829 | 20,490 | 20,490 |
| 33 of 100 fall silent: the slowest (p99 is the same) | 2.2 s | 3.4 s | 3.4 s |

Each trickling loss had voided the receipts that were to widen the window, and a backlog of copies could never make up for
an outage. The last two rows remain the price of C8, as do more repeats in the first (1.1 a transfer).

## How much of the tail is the client's

We expected the tail with a third faulty to be clients meeting several bad validators in a row. If so, clients
whose own validator is faulty would wait much longer than the others. They do not. Sixteen validators at 5,000 a second on the
reference network, 8 cores each, old and new side by side, 25 s (35 s with twins), p99 in ms:

| faults | before: all | own is honest | own is faulty | after: all | own is honest | own is faulty |
|---|--:|--:|--:|--:|--:|--:|
| `liars` | 3,327 | 3,349 | 3,277 | 3,072 | 3,057 | 3,101 |
| `liars`, again | 6,724 | 6,581 | 7,027 | 4,760 | 4,849 | 4,693 |
| `leaders-lose-power` | 3,749 | 3,785 | 3,286 | 3,107 | 3,356 | 2,652 |
| `leaders-equivocate` | 6,305 | 6,033 | 6,884 | 5,473 | 5,687 | 5,252 |

The tail is the network's own stall at the onset. A forger is caught in one round trip and a dead host in 0.7 s, and both are over before the
stall is. So we did not hedge first failovers, which would add load just then. The new code is ahead in these four pairs,
but they differ by less than two runs of the same code do. On a machine with a load average of 60 to 400, earlier versions of it were
behind in as many pairs as they were ahead, or more. We claim no gain.

## Python

The Python SDK asked validators strictly in the order of preference, and waited for each. Thirty-three dead ones at the front would
outlast a deadline, and a single one could hold it for good by sending its HTTP headers a byte at a time. It now gives each call
a thread and a time, and goes on in random order.
