# again-3: a gateway rejected an invalid copy of what a rival had just paid

**Found by** a test of the fixes from outside.

**How it showed.** A long message ended with a copy that had `<UETR/>`. A rival paid the sound one meanwhile.

**Cause.** The verdict rested on the debits as of the run's last announcement.

**Fix.** They are read anew at the end of a run, before its invalid transactions are judged for the last time.

**Test.** `RepeatsTest.anInvalidCopyOfWhatARivalHasPaidSinceTheRunBeganIsNotRejected`.

**Cost.** One more reading for such a run. We first read for each invalid transaction, and 1,000 of those took over 100 s (vetoes-4).
