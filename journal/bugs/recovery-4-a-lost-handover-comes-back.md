# recovery-4: a member that was left out spread its lost handover

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** Three members went on without the fourth, which alone had the newest handover. It was running when they started, and they entered its epoch in place of their own. Had some begun their own, the committee would have split.

**Cause.** H11 covered messages. Handovers travel by greetings, which have no sender.

**Fix.** While any member is left out, a validator takes handovers only on greetings that it has dialled, to the remaining members' addresses. A rule by the handover's date would have shut out the true one for a member that runs the command late.

**Test.** `h11_the_holder_of_a_lost_handover_harms_nobody_if_it_returns_before_the_new_epoch`.

**Cost.** A member that misses the end of such an epoch, and can dial no remaining member, needs `trusted_handovers`.
