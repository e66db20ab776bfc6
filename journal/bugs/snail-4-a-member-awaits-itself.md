# snail-4: a member that had ended an epoch took itself for awaited

The full tests found it, in `s14_the_handovers_of_earlier_losses_end_no_acceptance`. The fix of snail-3 had caused it.

**How it showed.** Three members caught up with two earlier losses, and accepted a third. One of them stayed at height 5 while the others went on, and said that no quorum shared its time. That lasted for the test's minute, in 23 of 24 runs side by side.

**Cause.** A laggard that a handover waits for may join from a lead of 5 s. That rule also held once the member had *itself* executed the epoch's last block, when nobody waits for it. We found that by taking the rule out.

**Fix.** Only the word of f+1 others makes it awaited. That test then passed in 12 of 12 runs side by side.
That rule has [since gone](laggard-1-a-handover-waits-for-a-laggards-executor.md) altogether.

**Why it stayed behind: the test had no supervisor.** A join ends in a restart. The program does that by itself, but a node inside a test only ends with `NodeError::Restart`. Its admin port goes on showing its last state.
That is why those tests set `join_lead_s` to the largest number, which the lead of 5 s had overridden.

We put a like trigger back with a patch. In all six runs in which a member was not ready after 25 s, it had ended with `Restart`, and three of those showed the very message about the time.
Started again, each went on. In the three runs that we then looked at from outside, all four members were in the same epoch. That was one later than the test waits for, which we did not trace. So we found no fault in the join itself.
