# brink-1: with f down, one slow member stopped every confirmed read

**Found by** a test at the limits, from outside. It was new since 5a038357.

**How it showed.** One of four was down, and another had syncs of 100 ms under a heavy load. Plain transfers were paid, but no balance could be read, and nothing was paid under a reference.

**Cause.** A slow member puts execution off (D22), and then refused every read of the present. A client needs the present height from a quorum, and with f down every quorum has that member.

**Fix.** A member whose executor lags gives that height. [The decision](../a-height-without-execution.md) has the options, and the trap at an epoch's end.

**Tests.** `c9_balances_are_confirmed_with_f_down_while_a_member_does_not_execute`, `c9_a_block_that_others_have_executed_covers_a_poll_only_beyond_its_height`, and `c9_a_block_counts_once_it_is_final_and_more_than_f_have_signed_its_results`. The simulator checks each such height against the acks before its poll.

**Cost.** If the client asks the lagging member for a signature too, it loses 500 ms before it asks another.
