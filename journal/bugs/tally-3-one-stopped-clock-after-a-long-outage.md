# tally-3: after an outage of over a day, one stopped clock dates payments back

**Found** by a check from outside of clients' requests against the promises.

**How it shows.** All four were down for three days, and one came back with the time at which it had stopped. It alone said "ready". A hold was settled there 71 h after its expiry, and all four signed a receipt dated 72 h back. That happened in 6 of 6 runs.

**Cause.** Until operators confirm the jump, a validator keeps the ledger's old time, although it knows that a quorum shares its clock. That stops its own API, but not its signatures for another's batches, or its votes.

**Fix.** By [V5](../own-clock.md), a validator whose clock has left the ledger's time behind votes only for empty blocks. A start also believes an outage of up to 30 days.

**Tests.** `t2_one_stopped_clock_dates_no_payment_back_into_an_outage_of_days`. Its three days are now believed, so `t2_nothing_is_paid_by_a_ledgers_time_that_a_quorums_clocks_have_left_behind` takes 40.
