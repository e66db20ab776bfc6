# The campaigns on the new flow control

## The questions

Neither campaign has run since [flow control was replaced](needed-members-on-hosts.md), and neither passed before that.
Our own machine is full with builds and other tests, and a run with 100 processes needs a machine to itself. So one more machine of 32 cores gets these, after a control without faults:

1. Does every fault file hold among 16 real validators, and among 100? Fifteen have never run among 100 on a recent release.
2. What do fresh seeds of the simulator find, in half of its campaign?

## The answers

The rows are in [results/faults](../results/faults/README.md) and [results/simulator](../results/simulator/README.md). The control among 100 held, with a median of 1.2 s and no stolen time.

1. **Among 16 every fault file holds.** Among 100, `steer-fetches` kept one client waiting for 11.3 s, and `replay` acked 99.7%. Twelve of the fifteen that had never run now hold. Overload misses its limits at both sizes.
2. **We ran about a quarter of the simulator's campaign, not half,** and on three commits:

| commit | runs | what failed |
|---|--:|---|
| e1801c09 | 8,638 | 1 of 41 drawn seeds among 100: [weight-1](bugs/weight-1-a-false-weight-fills-the-intake.md), now mended |
| 22185d89 | 17,111 | 7 by a fault in the simulator's new planned stops, now mended; 3 by listed-14, whose excuse had just been taken away; 1 stuck admission |
| 64493e99 | 19,354 | 8 by listed-14; 1 that is not traced |

## What went wrong

- **62 GB does not hold every run of 100.** One without faults takes 52. We added compressed swap, and `flood-within-cap` and `handovers-liars` then thrashed for over twenty minutes between them, with no verdict. Without swap the kernel ends such a run within a minute, which is the better failure. It ended six, and most of those then held on the larger machine.
- `third-returns` among 100 takes 15 GB and 25 minutes, where the campaign's table said 7 GB. Four at once left no room for the others. One pair ended: a p99 of 4.6 s on e1801c09, and 4.5 s on 22185d89.
- **The capacity of 16 validators on two vCPUs varies almost twofold between runs,** without stolen time, so `overload` compares its goodput with a guess. We suspected the new flow control, but two runs of each at 14,000 a second gave 12,567 and 12,171 for a2ceeff6, and 12,458 and 11,697 for f1eb56b1. Among 100 on 8 vCPUs, at 16,000 a second, a2ceeff6 carried 2,363, and e1801c09 carried 2,130 and 608. The cause of the spread is not traced.
