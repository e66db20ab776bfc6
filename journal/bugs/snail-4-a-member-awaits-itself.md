# snail-4: a member that had ended an epoch took itself for awaited

The full tests found it, in `s14_the_handovers_of_earlier_losses_end_no_acceptance`. The fix of snail-3 had caused it.

**How it showed.** Three members caught up with two earlier losses, and accepted a third. One of them stayed at height 5 while the others went on, and said that no quorum shared its time. That lasted for the test's minute, in 23 of 24 runs side by side.

**Cause.** A laggard that a handover waits for may join from a lead of 5 s. That rule also held once the member had *itself* executed the epoch's last block, when nobody waits for it. We found that by taking the rule out. **We did not trace why the member then stayed behind,** so a join at that moment may have a fault of its own.

**Fix.** Only the word of f+1 others makes it awaited. That test then passed in 12 of 12 runs side by side.
