# epochs-12: at the longest intervals, a few elections that liars win break P6

Mended for small committees, and still open for large ones.

**How it showed.** A simulated run with `batch_interval_ms` and `block_interval_ms` at 2,000 gave no receipt for 13 s. With 13 validators, four wins in a row took 20 s.

**Cause.** An election collected candidates for a batch interval, and then waited for three fifths of a leader's timeout, which was two block intervals. So each that failed took 4.4 s.

**Fix.** A candidate waits for no block interval, so an election's deadlines leave that out. The window is at most 50 ms for each member, since a small committee's candidates are small and go to few.
And a leader may be late by at most 500 ms of the block interval, which takes 1.5 s off the first timeout.

**Tests.** `p6_holds_against_a_few_wins_also_at_the_longest_intervals` was the expected failure, and passes. `p6_and_in_a_large_committee_too` is expected to fail.
`l5_nor_does_it_hold_a_certificate_against_the_winner_meanwhile` and `leaders-hurry-one` made the window long through the batch interval. They now set the window too, so that it is as long as before.

**Cost.** Links must carry a candidate to everyone within 50n ms, or a leader is replaced only in a patient election. We made no runs on real starved machines.

**What is left.** From 40 validators on, the window is still 2 s, and a win wastes 2.5 s or more. Three in a row break P6. A liar that shows its candidate late looks just like an honest winner on a slow link, and those links are why such an interval is chosen.
