# once-7: an outbox paid after the deadline that its caller chose

**Found by** a test of the outboxes from outside.

**How it showed.** An order had 10 s to live, and the validators paused for 25 s. It was applied 15 s after its deadline.

**Cause.** The deadline became a length of time, which was counted from the end of any wait.

**Fix.** In all three SDKs, a chosen deadline caps each attempt. The gateway's deadlines are lengths of time, so it takes them from `Client.deadlineIn`, as does the test that a slow proof takes nothing off an order's life. Python's test of a slow reading marks its short deadline as a default.

**Test.** `renewals::a_wait_for_the_validators_does_not_move_a_chosen_deadline`, `test_a_slow_reading_moves_a_default_deadline_and_no_chosen_one` and `OutboxTest.butItDoesNotMoveACutOff`.

**Cost.** An order with a chosen deadline can expire during a long first reading, and must then be repeated.

**What is left.** The command still counts `--valid-for` from the end of a wait, and `nor_does_a_wait_for_an_earlier_order_move_the_end_of_valid_for` is expected to fail. To drop `without_cut_offs` there mends it. But the independent check must pay with `--valid-for 1s` past liars, and there was no time to learn whether a reading is then quick enough.
The deadline of an order that lives under 4 s may still be rounded up by less than a second, by rule 4 of the outbox.
