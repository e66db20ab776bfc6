# answers-20: a validator that has not noticed its lag calls the repeat of an acked transfer "pending" (open)

**How it showed.** In a check of the rule that a repeat of an acked transfer gets its receipt or "behind". A validator that is cut off from blocks answers a repeat over HTTP with "pending" once `wait_ms` is over.

**Cause.** Its ledger has nothing against the transfer, so it takes it as new, and C9 is not asked. The end of a wait is "pending" whatever the validator knows. A lookup by id is not affected.

**Test.** `c9_a_validator_that_has_yet_to_notice_its_lag_calls_no_repeat_of_an_acked_transfer_pending` is expected to fail.

**Not built.** Asking a quorum at the end of each wait, and answering "behind" if that fails. In a stall or an overload, new transfers that have been taken, and will be paid, would then be reported as refused.
A caller is likelier to pay twice after "refused" than after "pending". It needs a status of its own for "taken, but behind".

**`busy` and `over_limit`** can meet a repeat too. They are given before the transfer is looked at, say nothing about the ledger, and cannot go without lifting the limits on load.
