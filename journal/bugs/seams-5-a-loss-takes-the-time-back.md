# seams-5: a loss took the ledger's time back, and outboxes trusted an old reading

**Found by** a test of the clients from outside.

**How it showed.** Wrong clocks had left the ledger's time ahead. An accepted loss then took it back by 65 s. Python and Java outboxes that had kept running paid what `send` had paid three minutes before.

**Cause.** A reading served every deadline up to 90 s after its timestamp. The claims that were made after the loss ended before that.

**Fix.** Only a time that is ahead of the clocks can go back. Such a reading serves for 30 s of the client's monotonic time, in all three SDKs and in the connector's survey. Any later claim outlasts every deadline that is valid by then.

**Tests.** `a_reading_that_was_ahead_of_our_clock_ages` in each SDK. Rust's tests only the rule.

**Cost.** While the ledger is ahead, or a client's clock is over 1 s slow, an outbox reads every 30 s, where it was 60 s. A survey must then take less than that.
