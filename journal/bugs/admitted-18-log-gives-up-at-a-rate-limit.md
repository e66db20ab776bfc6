# admitted-18: `log` gave up at a rate limit

**Found** by a test of the known issues on real processes.

**How it showed.** With a stranger's limits, `log --limit 40002` exited with 1 after about 20,000 records.

**Cause.** `Client::log` was the one paged read that did not repeat a call which was declined for now.

**Fix.** It waits as long as it is asked to, as the others do.

**Tests.** `a_page_of_the_log_is_asked_for_again_after_a_rate_limit`.

**Cost.** None.
