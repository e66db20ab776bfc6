# limits-5: one lost record at the top of a refill stopped it for good

**Seen** in the simulator, after a restore that mixed files of two ages: the refill never moved, and asked for nothing.

**Cause.** A record can be checked only against the one above it. A refill looked just one up, and any other search 1,024.

**Fix.** One search serves both. It goes up in steps that double and then bisects, so it finds an intact record, or the hash in memory, at any distance.
A sweep that has not moved for a minute says so in the log.

**Tests:** `e14_a_refill_goes_on_when_the_records_just_above_it_are_lost`, `any_number_of_lost_records_is_asked_for_from_the_first_intact_one_above`.

**Cost:** none. It reads less than before.
