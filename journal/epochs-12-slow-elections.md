# epochs-12: at the longest intervals, two elections that liars win break P6 (open)

**How it showed.** A simulated run with `batch_interval_ms` and `block_interval_ms` at 2,000 gave no receipt for 13 s. With 13 validators, four wins in a row take 20 s.

**Cause.** An election collects candidates for a batch interval, and then waits for three fifths of a leader's timeout, which is two block intervals. So each that fails takes 4.4 s.
It is ordering-6 with worse odds.

**Test.** `p6_holds_against_a_few_wins_also_at_the_longest_intervals` is expected to fail. The same attack keeps P6 at the default intervals.

**Not tried.** Leaving the block interval out of that wait would bring an election to about 2.6 s. Starved machines get long intervals on purpose, so it needs runs on such machines, and three wins would still break P6.
