# tally-3: after an outage of over a day, one stopped clock dates payments back (open)

**Found** by a check from outside of clients' requests against the promises. No fix has been built.

**How it shows.** All four were down for three days, and one came back with the time at which it had stopped. It alone said "ready". A hold was settled there 71 h after its expiry, and all four signed a receipt dated 72 h back. That happened in 6 of 6 runs.

**Cause.** Until operators confirm the jump, a validator keeps the ledger's old time, although it knows that a quorum shares its clock. That stops its own API, but not its signatures for another's batches, or its votes.

**To try.** While a quorum's clocks are known to be ahead of the ledger's time, vote only for blocks without transfers.

**Test.** `t2_one_stopped_clock_dates_no_payment_back_into_an_outage_of_days` is marked.
