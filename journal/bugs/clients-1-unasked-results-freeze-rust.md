# clients-1: one liar froze the Rust SDK with genuine results that nobody had asked for

**How it showed.** A validator answered with 4 MB messages of two true blocks that evict each other from the cache. `tidewater send` gave exit code 6 after 114 s.

**Cause.** The link verified every block of a message without yielding, whether or not it held anything that had been sent. The dispatcher and its timers share that thread.

**Fix.** Each stream counts the copies of each id that it is owed an answer for (`Owed`). A block with no receipt, or an answer that is not owed, is a lie, before any signature is checked.
`Validator::submit` does the same. Verifying yields between blocks, in reads too, and a page that is longer than was asked is a lie. Java and Python verify one receipt for each transfer, and were not affected.

**Tests.** `results_that_nobody_asked_for_are_a_lie`, `a_pipeline_verifies_no_results_that_nobody_asked_for`.

**Cost.** One entry in a hash map for each attempt in flight; the effect on throughput was not measured. Yielding alone had left the liar unpunished, and burning the client's CPU.
