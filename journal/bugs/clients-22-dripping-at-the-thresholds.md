# clients-22: a liar that dripped just above the thresholds still set the pace

**How it showed.** By reading the fix of clients-4, and then in tests of the two rules alone.

- *The log.* A validator owed 6 s of the log for every 3 s of waiting. Two pages, each just within its timeout, make one wait of almost 6 s. So the follower's lag never shrank.
- *A history, in Java.* No other validator is started while the client verifies more than it waits. A valid receipt may repeat a signer millions of times, so the liar chose how long that took.

**Fix.** What a validator owes grows with the time that it was really waited for. In Java a record counts as at most 200 ms of verifying.
By reading, Python spends longer on parsing such padding, which it does not count, than on verifying it. Rust's messages have at most 4 MB.

**Tests.** `a_validator_must_bring_more_the_longer_it_is_waited_for`, its namesake in Python, and `recordsThatAreSlowToVerifyKeepNoOtherValidatorOut`.

**Cost and limits.** A Java client that needs over 400 ms for a signature reads from up to f+1 validators at once. A liar can still slow a read by a bounded factor:
a follower then gains one second each second, and a history in Java gets five records a second.

**Review.** Rust's 4 MB bound a message, and not an answer: see [clients-34](clients-34-a-busy-rust-client-asks-nobody-else.md). Python could be frozen outright, which is [clients-31](clients-31-signers-that-collide.md).
