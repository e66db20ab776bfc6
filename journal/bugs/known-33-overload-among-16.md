# known-33: overload among 16 can halve the goodput

**Still open.** No fix was tried. [The fault campaign](../../results/faults/16-validators-52f5ae93.md) found it, on 8 shared vCPUs.

**How it showed.** Goodput was 54% of the capacity, where the limit is 90%. 6,272 of 437,797 transfers got no answer, and waits were normal only after 16 s.

**Cause.** Not traced. We suspect that a validator overrates its capacity where CPU is short, as in [campaign-4](campaign-4-older-failures.md).

**Mark.** `overload` with 16 in `scripts/fault-campaign`, for that verdict and about those figures. It does not apply on 2.1 cores or fewer, where campaign-4's mark stands as it was.
It comes from the recorded verdict: the run was not repeated, and there is no smaller test.
