# hosts-1: with a third down, the slowest survivor sets the pace

**Still open.** It is nearly mended in the simulator, but not on real hosts.

**How it showed.** 5a038357 ran on 100 shared hosts of 4 vCPUs, with an uneven load of 150,000 transfers a second. While 33 were down, the rest carried 106,000, and the p99 climbed to 15 s.
Three survivors had lost 1.6 to 2.1 cores to other tenants. The median survivor had 1.5 cores idle. Our earlier figure of 1.2 s came from quieter hosts of 8 vCPUs.

**Cause.** A bare quorum needs every survivor, so the smallest grant of credit (D2) limits all authors. The real reports hold no grants, so the rest comes from the simulator.
A starved host takes its usual short waits for a queue. It measures its capacity one trip too late, so that figure halves and doubles in turn, and the load comes in waves. Its window is also shorter than a batch's trip.

**Fix.** A slow member is spared all that a quorum does not need from it (D21), and [one controller](../one-controller.md) steers the window by the measured wait. 31 simulated validators then carry all of the load, with a p99 of 1.4 to 1.7 s, and 100 with 1.8 s.

**The stops.** [On 31 real hosts](../a-third-down-on-hosts.md), three runs of six stopped for up to 6 s: a survivor was 3 s or more behind at the crash. [It held back what a quorum had granted](../a-needed-member.md), and that is mended. `survivors_that_could_not_keep_up_before_the_crash_soon_carry_the_load` has the case.

**What is left.** No real run has met 1.5 s. [With the release](../where-the-time-goes.md#the-third-table-the-release), 100 crowded hosts carried 69,000 to 111,000, at a p99 of 15 to 21 s. In the longest run a survivor's disk stalled, and no receipt came for 13 s, which breaks P6. Quicker hosts carried all of the load with nearly the same code.
In the simulator, a batch still takes 0.5 s to be ordered and 0.4 s to be committed, because every statement and vote must cross a host whose cores are taken half of the time. That leaves little of 1.5 s for the tail.

**Tests.** `the_load_is_carried_in_time_with_a_third_down_and_three_starved_survivors` has 13 validators at 120,000 a second, and has lost its mark.
`starved-third-down-31` in `scripts/campaigns/simulator-campaign` keeps one, for the seeds that miss 1.5 s, and only up to 3 s. [The baseline](../starved-hosts.md) has the figures from before.
