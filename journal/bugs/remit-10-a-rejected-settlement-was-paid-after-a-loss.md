# remit-10: a settlement that was told `rejected` was paid after an accepted loss

**Found by** a test of the corridor from outside.

**How it showed.** A hold was released, and its settlement got the final `rejected`, for `no_hold`. A loss undid the release. The repeat was paid.

**Cause.** That rejection enters no book. The outboxes and the connector each had a shortcut that called it final without using up the key.

**Fix.** The outbox syncs it to `.told`, has a note carry it into the book, and searches again (O4). So it takes the same path as each other final answer, and no `Open` answer is final. `submit` and `receipt get` note it too. The connector's own releases of expired holds leave their keys free, since a loss may call for them again.

**Test.** `a_late_settlement_and_a_cancellation_that_met_another_note_outlast_a_loss`, and the scenario "a settlement that came too late uses up its key". For Python and Java, `test_a_settlement_that_came_too_late_is_not_paid_after_a_loss`.

**Cost.** One note in the log, and one more round trip, for each late settlement. Its reference can no longer serve another order.
