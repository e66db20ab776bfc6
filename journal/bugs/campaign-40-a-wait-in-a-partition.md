# campaign-40: in a partition among 100, a client waited over 10 s

**Still open.** No fix was tried. The fault campaign found it at b1e7e849: one run at 8,000 transfers a second, on 32 vCPUs that ran nothing else.

**How it showed.** One client had no receipt for 10.81 s. The network's longest gap was 2.02 s, and all 280,508 transfers were acked.

**Cause.** Not traced. Each validator had a third of a core, as in campaign-1.

**Mark.** `partition` with 100 in `scripts/fault-campaign`, up to 11 s for a client and 3 s for the network. It comes from the recorded verdict: the run was not repeated, and there is no smaller test.
