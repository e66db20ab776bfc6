# abacus-1: an acknowledgement after a loss hid new credits

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** The feed stopped for a funded wallet, with positions 0 to 13 missing. A loss took the log back to 3, and the wallet got 7.00 at a position that was used again. After the rewind and the acknowledgement, the feed had 1.00 of its 8.00, at status 200.

**Cause.** What was missing was kept as bare positions. The acknowledgement tied those to whatever log there was by then.

**Fix.** By [the rule for omissions](../what-an-acknowledgement-covers.md), a stretch gets the time of its last record when it is found, and covers no later record. A new wallet is not surveyed while a rewind is due, since its beginning may be void. `/v1/watched/unproven` shows only the part that the present log has.

**Test.** `an_acknowledgement_after_a_loss_hides_no_credit_at_a_position_that_is_used_again`. The script that showed it now holds.

**Cost.** One call for each survey, and two for each batch under `--unwatch`. Not timed.
