# ordering-10: a validator that lacked a block began the election alone

**How it showed.** By reading, and then in a script. Liars complete the TC for one validator, and show it the QC of a block that it lacks. It cannot stand, so no candidate shows the others the TC.
They begin up to two message delays later, and it may complain before their votes come. That would spoil an election that an honest validator wins.

**Cause.** The fix for [ordering-2](ordering-2-spoiled-elections.md) covered only one reason not to stand: having been deposed.

**Fix.** Whoever may vote, and does not stand at once, sends its sync info to all.

**Test.** `l5_a_validator_that_cannot_stand_does_not_begin_the_election_alone` failed before. It shows the early start, and not a spoiled election.

**Cost.** One more message to all from such a validator.
