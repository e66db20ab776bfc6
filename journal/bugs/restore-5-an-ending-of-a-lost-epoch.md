# restore-5: an ending of a lost epoch hid every later one

**How it showed.** A test of the operator's recovery steps from outside found it. After the cure for a lost handover, clean stops and a rebuild lost 10 of 10 later payments. The audit called that archive sound.

**Cause.** Endings sort by epoch, and both the rebuild and the audit stopped at the first.

**Fix.** Both ignore endings of an epoch whose handover they lack, and a rebuild tries all others. The stop that writes such an ending does not exit with 0.

**Tests.** `a3_an_ending_of_an_epoch_that_was_undone_hides_no_later_one`.

**Cost.** None.
