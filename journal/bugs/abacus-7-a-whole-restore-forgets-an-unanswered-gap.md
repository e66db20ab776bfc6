# abacus-7: a restore of the machine forgets a gap that the bank has not answered

**Found by** a reading of what the fix of [abacus-5](abacus-5-a-whole-restore-posted-an-acknowledged-credit.md) leaves.

**How it shows.** A wallet moves during `--unwatch`, and readers pass that. The whole machine is restored to before, and starts with the wallet's key. The feed files the movement behind those readers, at status 200.
By the code, a feed that has got the right to read the log meanwhile also files a gap that was acknowledged, since it does not look ahead.

**Cause.** Only an acknowledgement leaves a note on the ledger.

**Fix.** A wallet's *absence* now has a note on the ledger at each end: before the feed first goes on without it, and when it is back. An absence lasts until the ledger's present at the return, as a new key counts from there, since a restored feed cannot know how far its readers have come.
A feed that looks ahead takes up the absences that it lacks, and surveys them. Without the second note, one lasts until the present, which only asks the bank about more. See [the design](../what-an-acknowledgement-covers.md).

Every feed now looks ahead, also one that reads the log. It reads only the signers' books for that, which have the notes, and no longer their statements.

**Tests.** `a_machine_that_is_restored_to_before_an_unanswered_omission_stops` has lost its mark, and runs with a member's pass too. `a_machine_that_is_restored_to_the_middle_of_an_omission_stops`, `a_restored_feed_that_may_now_read_the_log_files_no_acknowledged_credit` and `a_feed_that_read_the_log_at_its_backup_stops_for_a_later_omission` are new.

**Cost.** Two notes for each absence, so `--unwatch` needs a key with an account. A movement between the last run with `--unwatch` and the return now stops the feed too. At each start, the feed first reads the book entries of its backlog. Not timed.
