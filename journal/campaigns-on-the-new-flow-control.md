# The campaigns on the new flow control

## The questions

Neither campaign has run since [flow control was replaced](needed-members-on-hosts.md), and neither passed before that.
Our own machine is full with builds and other tests, and a run with 100 processes needs a machine to itself. So one more machine of 32 cores gets these, after a control without faults:

1. Does every fault file hold among 16 real validators, and among 100? Fifteen have never run among 100 on a recent release.
2. What do fresh seeds of the simulator find, in half of its campaign?
