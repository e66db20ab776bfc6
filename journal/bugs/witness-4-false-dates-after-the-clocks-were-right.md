# witness-4: false dates after the clocks were right

**Found by** a check of clients' records under faults.

**How it showed.** After all clocks were set back by 5.6 s, new receipts were dated up to 4.9 s ahead. After a step of an hour, the latest balance was dated 3,599 s ahead until the next block. The independent check had seen the latter, and had been loosened for it.

**Cause.** Dates go back only from over three tolerances ahead, so that liars cannot set them back. And a balance has its block's date.

**Fix.** That defence stays. But a leader orders no payment while its block would be dated over a tolerance ahead, and a read of the present waits for a truly dated block. The independent check excuses no balance any more.

**Test.** `t2_no_receipt_has_a_false_date_after_a_small_step_back`, `t2_a_leader_holds_payments_back_for_just_as_long_as_its_date_would_be_false`, `t2_no_balance_has_a_false_date_once_the_clocks_are_right`.

**Cost.** After a quorum's clocks step back by 2 to 8 s, payments wait for up to 6 s. That grows with `max_clock_skew_ms`, to 30 s if that is 5,000. After a larger step, reads wait for the next block, which takes up to 2 s.

One run of the independent check, with seven validators at 100 transfers a second on a shared machine, found every date true with no exception. 916 of its answers came while the ledger's time was ahead.
