# answers-20: a validator that had not noticed its lag called the repeat of an acked transfer "pending"

**How it showed.** In a check of the rule that a repeat of an acked transfer gets its receipt or "behind". A validator that was cut off from blocks answered a repeat with "pending" once its wait was over.

**Cause.** Its ledger had nothing against the transfer, so it took it as new, and C9 was not asked. The end of a wait was "pending" whatever the validator knew.
So was the answer with `"wait_ms": 0`, and that to a badly signed copy on a stream.

**Fix.** A wait ends with "behind", unless a poll that began after the request is complete, and the ledger lacked the transfer after that.
Over HTTP "behind" is a status of its own, so a transfer that was taken is not called refused. The validator asks when half of the wait is over, and any poll since the request counts.
On a stream it asks once in each sweep in which a waiter is past its deadline, and the look-ups that a sweep makes anyway do the rest. There "behind" is a reason, and its text says not to sign anew.
The Rust SDK takes it like "pending". No SDK, nor the gateway or the command, ends a transfer on it: each looks the id up.

**`busy` and `over_limit`** can still meet a repeat. They are flow control: the request was not served, and they say nothing of the transfer. Looking first would give every client work without a limit.

**Tests.** `c9_a_validator_that_has_yet_to_notice_its_lag_calls_no_repeat_of_an_acked_transfer_pending`, `c9_a_validator_that_lags_calls_no_repeat_of_an_acked_transfer_pending_on_a_stream`, `c9_requests_that_wait_together_share_one_poll`,
and `c9_a_wait_ends_with_pending_only_if_the_log_lacked_the_transfer_after_a_poll`. The simulator and the independent check now fail on such a "pending".

**Cost.** With `"wait_ms": 0` the answer takes a round trip to a quorum, or 2 s at a validator that lags. A wait that is shorter than two round trips often ends with "behind".
So do the waits on streams that a sweep has no room to look up, which is beyond 1,024 a second.

**Rejected.** A poll at the end of each wait: it would overrun `wait_ms`, and a stall would cause polls without a pause.

**Review.** The paths from "behind" to the caller were read in the Rust SDK and the gateway, and none ends in a final answer. The proto now says at `Refused` that no refusal is final,
and `c9_behind_at_the_end_of_a_wait_is_no_refusal` tests the dispatcher.
