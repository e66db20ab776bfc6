# again-3: a gateway rejected an invalid copy of what a rival had just paid

**Found by** a test of the fixes from outside.

**How it showed.** A long message ended with a copy that had `<UETR/>`. A rival paid the sound one meanwhile.

**Cause.** The verdict rested on the debits as of the run's last announcement.

**Fix.** They are read anew before that verdict.

**Test.** `RepeatsTest.norOneOfWhatARivalHasPaidSinceItsRunBegan`.

**Cost.** One reading for each invalid transaction, which up to 64 share.
