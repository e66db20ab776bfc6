# campaign-29: after an outage, the SDK found a lost attempt too late for its deadline

Mended in part. `replay` with 100 validators still fails in some runs, as [campaign-1](campaign-1-a-hundred-starved-processes.md).

**How it showed.** That run acked 98.1 to 99.94%, where 99.9% is needed. A third of the validators are banned and order nothing, all restart, and transfers have 15 s.

**Cause.** We had each slow transfer print its way, with 40 and with 100 processes. It takes only one liar, and not two or three as we had thought. After the outage the backlog goes to whoever is up, and a third of it to liars.
The first receipts have waited through the stall, so the usual latency doubles, and F8 needed 5.5 to 9 s to call such an attempt lost. By then the transfer had little or no time left.

**Fix.** [F14](../../crates/client/README.md#when-an-attempt-ends): 5 s before its deadline, a late transfer moves once to a validator that has just earned a receipt. Only the Rust SDK has these rules.

**Test.** In `f14_censors_do_not_run_out_the_deadlines_of_what_has_waited_through_an_outage`, 150 of 29,510 transfers were too late without the fix, and 4 with it.
`f14_near_deadlines_cause_no_storm_in_a_network_that_is_slow_for_all` guards the other side.

**The run again** acked 99.32, 99.995 and 99.97% (`git show 57083689:results/faults/100-validators-two-fixes.md`). Between those runs the old code acked 98.44 and 98.08%.

**What lost.** In a model of one client, with five kinds of outage and 900,300 transfers in all:

| rule | too late |
|---|--:|
| none | 841 |
| a receipt is proof for 6 s, in place of 1 s | 797 |
| after a loss near the deadline, send to four at once | 435 |
| 5 s before the deadline, copy to two at random | 3,298 |
| 5 s before the deadline, move (F14) | 13 |

A copy does harm because its receipt is earned by the liar that holds the attempt, which then looks alive to F8.

**Cost.** At most one more attempt for each transfer, and only in its last 5 s. In 1,000 of the seeded plots with deadlines of 4, 6, 10 and 15 s, it sent up to 0.8% more, and never missed more deadlines in all.
[Three runs under overload](campaign-4-older-failures.md#one-more-attempt-on-two-vcpus) showed no harm.

**What is left.** In the run that we traced, 80 of the 93 failures had been found lost, and most of those that we read then waited in the client until they expired. F6 sends a transfer with under 5 s left last,
and not at all with less than the needed time, which the stall had raised to about 4 s. F14 does not look at transfers that wait there. To send them first is the next thing to try, but F6 is what keeps an overload from collapsing.

**Review.** By reading, a last call is a move like F8's: the first holder's receipt still counts, no objection is added, and "expired" still needs its proof.
We ran the model with and without F14, with ten kinds of trouble, `via` included, 4 to 100 validators and deadlines of 3 to 15 s, 20 seeds each. Every transfer ended once. Under a mild overload the late ones and the repeats rose by about 2% at most.
But the cost above is too low for short deadlines. With 3 to 8 s, slow honest validators and quick liars that drop some transfers, a last call often goes to a liar.
Repeats then rose by up to 70%, and the late transfers by up to 11% among 16 validators, while among 100 they fell by up to 43%. With 15 s the repeats rose by under 1%. A last call can also count as a setback, and then goes to several validators (F11).
The Python and Java SDKs do not wait longer because receipts were slow. But they give a validator up to 8 s however near the deadline is, which [the API's page](../../sdk/README.md#failover-and-backpressure) now says.

**Later runs.** With 16 validators on two vCPUs, the overload's goodput (`git show 57083689:results/faults/16-validators-cbbf6b0.md`) was 80 to 113% of capacity before the fixes of campaign-29 and limits-53, and 55 to 97% with both, in three runs each. We do not know whether they are the cause.
