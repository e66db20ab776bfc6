# once-7: an outbox paid after the deadline that its caller chose

**Found by** a test of the outboxes from outside.

**How it showed.** An order had 10 s to live, and the validators paused for 25 s. It was applied 15 s after its deadline.

**Cause.** The deadline became a length of time, which was counted from the end of any wait.

**Fix.** In all three SDKs, a chosen deadline caps each attempt. The gateway's deadlines are lengths of time, so it takes them from `Client.deadlineIn`, as does the test that a slow proof takes nothing off an order's life. Python's test of a slow reading marks its short deadline as a default.

**Test.** `renewals::a_wait_for_the_validators_does_not_move_a_chosen_deadline`, `test_a_slow_reading_moves_a_default_deadline_and_no_chosen_one` and `OutboxTest.aSlowReadingDoesNotMoveACutOff`.

**Cost.** An order with a chosen deadline can expire during a long first reading, and must then be repeated.

**The command** went on counting `--valid-for` from the end of any wait, and all outboxes rounded a life of under 4 s up to the next deadline that claims. It counts from the command's start, and no cut-off is rounded up.
The tests are `renewals::nor_does_a_wait_…`, `a_cut_off_in_one_second_is_not_rounded_up`, `test_a_near_cut_off_is_not_rounded_up` and `OutboxTest.aCutOffIsNotRoundedUp`. See also [tellers-6](tellers-6-a-stored-order-outlives-a-cut-off.md).

So `--valid-for 1s` leaves an order between 0 and 1 s. The independent check pays with that during faults, and in our run one of its 165 references expired nine times in a row, with a true answer each time.
It had passed only through this bug. It now makes two further tries without a cut-off if all nine fail, allows that for a tenth of the references, and judges that no order outlives its cut-off.
