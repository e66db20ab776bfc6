# cashbox-1: a second acknowledgement hid a credit that had been filed

**Found by** a test of the connector from outside. No release has had it.

**How it showed.** A wallet's gap from `--unwatch` was answered, and the database was lost. The feed stopped for that gap again, and the acknowledgement hid a credit that readers had had. Either a `from` had filed that credit, or the feed had gone back over it during the gap.

**Cause.** The sidecar kept each stretch whole, for ever. Only the database knew what was filed in it.

**Fix.** Once an absence is over and answered, the sidecar forgets its stretches, and notes the time up to which it is settled. Neither older stretches nor older notes are asked about again. A feed that has gone back also leaves what it has filed out of a stretch from the start.

**Test.** `a_new_database_files_again_what_was_filed_in_an_absence`. The script's first form holds. Its second waits for the second stop, which no longer comes.

**Cost.** One more query in each survey, every 2 s.
