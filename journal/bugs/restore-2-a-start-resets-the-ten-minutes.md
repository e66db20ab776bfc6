# restore-2: a start set the archiver's nine minutes back

**How it showed.** A test of the operator's recovery steps from outside found it. In a halted network, a payment stayed out of the archive for over ten minutes, with no error.

**Cause.** The wait for an ending was counted from the start of the process.

**Fix.** A start writes an ending at once if its write log has blocks that neither a seal nor an ending covers.

**Tests.** `a1_a_start_does_not_begin_the_ten_minutes_anew`.

**Cost.** One ending after each crash.
