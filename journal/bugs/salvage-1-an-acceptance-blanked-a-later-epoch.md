# salvage-1: an acceptance blanked a later epoch

**Found by** a test of recovery from outside, on real processes.

**How it showed.** Three members accepted a loss from before the newest handover. A backup with that handover then turned up at the fourth. The three entered the later epoch, waited for nobody, and went on at position 10, where the fourth held 110.

**Cause.** An acceptance held for one epoch. In the next, the mark that it had reset meant "signed nothing", and the roll call was gone.

**Fix.** An acceptance holds until its own loss block, in whatever epoch (S14). The signer keeps its record until it signs an ordinary vote in a later epoch.

**Test.** `s14_members_that_learn_of_a_later_handover_still_wait_for_the_one_that_holds_the_most`.

**Cost.** A validator that starts before its signer during a recovery restarts once.
