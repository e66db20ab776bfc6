# epochs-14: after the limit on deadlines is more than halved, a new client's first transfers are refused (open)

**How it showed.** In the review of G14. With the limit lowered from 60 s to 10 s, a new client's first order had a deadline in 30 s. Once G14's grace is over, validators refuse that with `deadline_too_far`.

**Cause.** Making an order asks no validator, and takes half of the newest limit that the client knows. That is the one in genesis, unless it has saved handovers or has refreshed. The command refreshes first.

**Test.** `g14_a_new_clients_first_order_is_within_a_limit_that_was_lowered` is expected to fail.

**Rejected.** Forbidding a limit below half of that in genesis. It would bring back limits-14 for a mistaken genesis, and would not help an idle client after a rise and a fall.
