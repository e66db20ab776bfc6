# clients-4: a validator that dripped true records kept a follower behind for as long as it liked

**How it showed.** With a record every 2.5 s, the log's followers got 11 of 100 records in 30 s, and the wallets' followers got none, in all three SDKs.

**Cause.** Every timeout was for one page, and any record started it anew.

**Fix.** A source is judged by its progress, and there is still no deadline.

- *A history* is a race. Every 2 s in which the client has waited more than it has verified, one more validator is started, up to f+1. The winner is asked first the next time.
  Racing by time alone would have made a client that is short of CPU verify a long statement 34 times.
- *The log* is judged by its records' signed times, which needs no calls for the status. Waiting counts only for records that are over 3 s old. Each 3 s of it must bring 300 records and 6 s of the log, or the next validator is asked.
  So a liar that keeps its place lets the follower catch up at least as fast as time passes. At first that was not quite so: see [clients-22](clients-22-dripping-at-the-thresholds.md).

**Tests.** `a_follower_leaves_a_validator_that_drips_the_log`, `a_wallets_follower_leaves_a_validator_that_drips`, their namesakes in Python, and `aFollowerLeavesAValidatorThatDrips`.

**Cost.** A long statement from slow honest validators is read from up to f+1 of them at once, with a copy in memory for each. With k liars first in line, the first statement waits 2k seconds.
A follower that is behind, and is served at less than twice the log's own pace, changes its validator every 3 s.
