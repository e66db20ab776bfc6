# limits-32: liars can fill every disk at their rate caps

**It is open.** Every committed batch is kept for good, and there are no fees. With 100 validators, 33 liars can add 55 MB a second.

**What we tried.** The rule would be: an author whose transfers are mostly skipped (E2, E3) loses its rate. Before any throttle, we built its detector into the executor, and counted skipped transfers by author in the simulator, with seed 0.

| run | liar | the worst honest author, over 10 s |
|---|--:|--:|
| no faults | | 0% |
| `replay` | 86 to 89% | 0% |
| `flood-within-cap` | 97% | 0% |
| `glut`, with clients that repeat after 1.5 s | | 13% |

So it tells our own two adversaries from honest authors. Then we attacked it, in the harness of dissemination. A liar handed an honest helper the same ten transfers 200 times.
The helper batched all 2,000, which took half of its cap, and 99.5% of them were repeats. The rule would throttle the honest bank and leave the liar alone, so we did not keep it.

**Why a better detector does not help.** These are arguments, and not measurements.

- A helper could look its parcels up in the ledger. But a liar can hand the same new transfers to every helper at once, or copy an honest author's batch and have the copy ordered first. The log shows who came second, and not who copied.
- A repeat proves something only if it was in the log before its batch was sealed. The author chooses that date, and a batch lives for 30 s. So a liar can repeat anything that is less than 30 s old.
- A liar needs no repeats. Transfers with new references all take a position, whether it pays itself or they are rejected. They fill disks faster than repeats do, and look like a bank's.

**What is left without fees.** The rate cap is the only bound: f times `author_rate_bytes_per_s`. Members can lower it by an amendment, or remove the author.

**No lower bound exists.** Take a run in which 33 honest banks' customers pay each other at the cap. Liars with funded wallets can send the very same bytes, and lose no money.
So any rule that stores less of the liars' run refuses as much of the honest one, and is only a lower cap. A rule against repeats would pass the test below, and leave the rate as it is.

**Test.** `an_author_that_sends_only_repeats_cannot_go_on_filling_disks_at_its_cap`, which is expected to fail.
