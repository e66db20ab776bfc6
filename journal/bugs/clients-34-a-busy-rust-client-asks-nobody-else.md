# clients-34: a liar that kept the Rust client busy set the pace of a statement

**How it showed.** By reading, in review of clients-22, and then in a test of the rule alone. No other validator is started while the client is busy for over half of the time.
gRPC decodes every message of an answer and keeps only the first. So a liar on a fast link could keep the client busy until just before each call's timeout, and bring one record each time.

**Cause.** All time spent on an answer counted as verifying.

**Fix.** As in Java, at most 200 ms count for each record that has been verified.

**Test.** `a_validator_that_keeps_the_client_busy_and_brings_nothing_keeps_no_other_out`, which fails without the fix.

**Cost.** A client that needs over 2 s to verify one page reads from up to f+1 validators at once.
