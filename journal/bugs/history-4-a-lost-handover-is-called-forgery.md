# history-4: an audit called a true history false if a handover's file was missing

**How it showed.** A test of storage and coded history from outside found it. `audit --archive` and `--data` exited with 7.

**Cause.** The list of handovers ends at the first that is absent. A seal of an unknown epoch then counted as a bad signature. Signed results had the same mistake.

**Fix.** A signature of an epoch beyond the source's handovers makes the audit incomplete, and it names the missing handover. An audit of an archive also takes its inventory, so it no longer passes one that could not rebuild.

**Tests.** `an_audit_says_that_a_lost_handover_is_missing`, and the end of `a6_clean_stops_leave_archives_that_rebuild_whatever_those_had_lost`.

**Cost.** A forger who names an epoch that does not exist gets exit code 1 in place of 7.
