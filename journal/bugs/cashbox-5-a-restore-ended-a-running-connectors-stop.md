# cashbox-5: a restore under a running connector ended its stop

**Found by** a test of the connector from outside. No release has had it.

**How it showed.** The feed had stopped for a gap from `--unwatch`. PostgreSQL was restored to before the gap, and the credit was filed behind a reader. So it was if a copy that had not run during the gap started first.

**Cause.** Only a start put the gaps back, and only from that copy's own sidecar.

**Fix.** They are put back whenever the feed begins anew or finds that it has gone back. Other copies find the ledger's notes of [abacus-7](abacus-7-a-whole-restore-forgets-an-unanswered-gap.md).

**Test.** `a_restore_to_before_an_absence_does_not_end_a_running_connectors_stop`. Both forms of the script now hold.

**Cost.** None beyond that fix's.
