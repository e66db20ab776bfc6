# clients-45: while the ledger was ahead, followers and the command went by their own clocks

**How it showed.** In a review of K7. With the ledger an hour ahead, no record of the last hour looked late, so a liar could drip the log to a follower as in [clients-4](clients-4-dripping-validator.md), and keep it that far behind.
That was so in Rust and Python. Java has no such follower. And `payment draft`, `show` and `sign` said that a payment had an hour more than it had.

**Fix.** All of them take the time of K7. So does `governance status`, for when a change of keys is due.

**Tests.** `k7_a_follower_leaves_a_validator_that_drips_while_the_ledger_is_ahead`, `test_k7_and_also_while_the_ledger_is_ahead` in Python, and `k7_the_time_that_a_draft_has_left_is_counted_from_the_ledgers`.
`k7_a_change_of_keys_that_is_due_is_dated_by_the_ledgers_time` came later, and fails if `governance status` reads its own clock.

**The simulator's clients** did not keep K7 either, so no simulated payment could be made while the ledger was far ahead. They now follow a lead of over 10 s.
`k7_clients_are_paid_through_faults_while_the_ledger_is_ahead` uses that. The simulator still does not time P6 in that state, and no drawn seed aims for it.

**Cost.** A liar's status can make a follower read one balance after each refresh.

**Review of the changed tests.** Python's test of `Pace` passes it the clock that it used to read itself, and the test of the drip only moved into a function. Their numbers and assertions are the same.
The later test of `governance status` was checked too. Its retries cannot hide the bug, since the own clock stays a day behind. It accepted any later date, and now allows only the 30 s that K7 may add.
That upper bound was checked: it is only stricter, and the client cannot add more than 30 s on a slow machine.
