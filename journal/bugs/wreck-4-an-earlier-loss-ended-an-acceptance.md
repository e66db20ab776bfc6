# wreck-4: an earlier loss ended an acceptance

**Found by** a test of the loss block from outside, on real processes. That change had caused it.

**How it showed.** As in salvage-1, but the newer backup had the handovers of two earlier losses, or of one under fast clocks. The others waited for nobody, and payments were lost.

**Cause.** A second counted loss always ended an acceptance, and the first did if it was dated after it.

**Fix.** That of wreck-2. A handover that a backup brings follows no pledge since the acceptance.

**Test.** `s14_the_handovers_of_earlier_losses_end_no_acceptance`.

**Cost.** None.
