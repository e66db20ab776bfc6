# campaign-40: in a partition among 100, a client waited over 10 s

**Still open.** No fix was tried. The fault campaign found it at b1e7e849: one run at 8,000 transfers a second, on 32 vCPUs that ran nothing else.

**How it showed.** One client had no receipt for 10.81 s. The network's longest gap was 2.02 s, and all 280,508 transfers were acked.

**Cause.** Not traced. Each validator had a third of a core, as in campaign-1.

**Mark.** `partition` with 100 in `scripts/campaigns/fault-campaign`, up to 11 s for a client and 3 s for the network. There is no smaller test. Two later runs (`git show 57083689:results/faults/100-validators-1741fb0c.md`) held, with waits of 4.9 and 5.1 s. No fix explains that, so the mark stays.

**On the release, 2ddc45d4,** it held a third time, with 2.9 s.
