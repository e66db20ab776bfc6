# porter-2: `accept-loss` calls a sound ending spoiled

**Found by** a test of the operator's tools from outside. `a2ceeff6` has it too.

**How it shows.** A validator is restarted while a handover waits, so its ending has blocks beyond the epoch's last. After one more handover and a loss, `accept-loss` refuses its backup, and advises to give that ending up.

**Cause.** Such blocks were excused only if the log had reached the *newest* epoch's root.

**Fix.** They are excused once it has reached the last block of the ending's own epoch.

**Test.** `a3_an_ending_that_overruns_its_epoch_is_not_spoiled_however_many_handovers_follow`.

**Cost.** None.
