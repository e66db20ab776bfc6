# limits-55: readers made every validator probe all the others

**Found by** the simulator's campaign. In seed 22000000 of `starved-liars-100`, 13 to 24% of transfers expired, where the mark of [limits-21](limits-21-breaches-without-a-cause.md) allows 1%.

**How it showed.** A batch took 14 s from sealing to a block. The liars lag or are ignored, so a quorum needs nearly every honest validator.
On one of the slowest, pushes came 4 s late from 25 s on, and 25 s late in the end. That began just as the liars began to fetch.

**Cause.** Our fix of [limits-54](limits-54-old-blocks-fill-a-thin-link.md), 91043338. A probe to *all* peers followed each round of answers, and all echoed it.
Liars get no pushes (D9), so they fetch from everybody. Each validator then received about 140 probes and echoes a second, an eighth of its messages.
They travel with the votes, ahead of batches, and took the CPU that the slowest hosts had left.

**Wrong guesses.** We suspected the changes to admission and to the SDK, since 13% had become 24% with them. Each row is one run of that seed, on a33a3976:

| change | expired | p99 of the rest, s |
|---|--:|--:|
| none | 10.1% | 58 |
| the pace does not add to the intervals, and deadlines need no margin (most of 760ea9be undone) | 14.0% | 58 |
| F1 ignores the standing (c3f7a20b undone) | 11.9% | 59 |
| D1 refuses nothing for its deadline | 10.0% | 58 |
| no window and no probes (limits-54 undone) | 0 | 46 |
| a probe goes to the quickest and 35 in a row | 0.41% | 53 |
| to the quickest and 4 in a row | 0.01% | 49 |
| to the quickest and 8 at random: **kept** | 0 | 37 |

We did not rebuild the code that gave 24%. Its margin had no cap yet.

**Fix.** Among more than 16, a probe goes to the member that last echoed first and to eight at random. The first probe goes to all, and so do those after a lost one, until an echo comes.

**Tests.** `c4_a_reader_cannot_make_a_large_committee_probe_all_to_all` fails without the fix. Two more tests of `uplink` show that a third cannot keep the probes to itself, and that all are asked after a loss.

**Other runs with the fix.** In seed 22000001, 0.05% expire in place of 2.1%, and in seed 0 one transfer does, with a longest gap of 9.4 s. So the part is within its mark again, and limits-21 itself stays open.
Among 100, two seeds each of `heal` and `heal-no-quorum` held, and four of `withhold`. So did seed 22000000 of `overload`, with a goodput of 0.991 and 0.965 for light clients.
That seed of `third-returns` has a p99 of 3.58 s, as it had 3.5 s before, so it stays beyond the mark of [campaign-22](campaign-22-a-third-returns-among-a-hundred.md). We ran no real processes.

**Cost.** Liars that echo first can hold back one probe in 6,500, for up to a second, and so halve the window once. Before, they could hold back none.
