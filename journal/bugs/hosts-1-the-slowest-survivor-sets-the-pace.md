# hosts-1: with a third down, the slowest survivor sets the pace

**Still open.**

**How it showed.** 5a038357 ran on 100 shared hosts of 4 vCPUs, with an uneven load of 150,000 transfers a second. While 33 were down, the rest carried 106,000, and the p99 climbed to 15 s.
Three survivors had lost 1.6 to 2.1 cores to other tenants. The median survivor had 1.5 cores idle. Our earlier figure of 1.2 s came from quieter hosts of 8 vCPUs.

**Cause.** A bare quorum needs every survivor, so the smallest grant of credit (D2) limits all authors. The real reports hold no grants, so the rest comes from the simulator.
A starved host takes its usual short waits for a queue. It measures its capacity one trip too late, so that figure halves and doubles in turn, and the load comes in waves. Its window is also shorter than a batch's trip.

**Fix.** None yet. Two trial changes let 31 simulated validators carry all of the load with a p99 of 1.9 s: steering the window by the measured wait, and relieving a needed slow member of its clients and parcels. Neither was fit to ship.

**Marks.** `the_load_is_carried_in_time_with_a_third_down_and_three_starved_survivors` has 13 validators at 120,000 a second. The test beside it shows that the same hosts carry that load while all are up.
`starved-third-down-31` is in `scripts/simulator-campaign`. [The baseline](../starved-hosts.md) has the figures, also for a third that is slow, flaps or withholds.
