# epochs-14: after the limit on deadlines was more than halved, a new client's first transfers were refused

**How it showed.** In the review of G14. With the limit lowered from 60 s to 10 s, a new client's first order had a deadline in 30 s. Once G14's grace was over, validators refused that with `deadline_too_far`.

**Cause.** Making an order asked no validator, and took half of the newest limit that the client knew. That is the one in genesis, unless it has saved handovers or has refreshed.

**Fix.** Java now refreshes, if that is due, before it chooses a deadline. Python already did, by way of the currency. In Rust, `order` and `order_for` are now async, and do the same.
A client can still choose a deadline just before it learns of the handover. So the Rust SDK also keeps a transfer that hears
`deadline_too_far`, and sends it again once it is valid. It does so only if its own handovers bear the refusal out, so a liar gains nothing, and only for a deadline that the SDK could have chosen.

**Tests.** `g14_a_new_clients_first_order_is_within_a_limit_that_was_lowered` and `g14_a_new_clients_first_transfer_is_paid_after_the_limit_was_lowered` in Rust, and `a_new_clients_first_order_is_within_a_limit_that_was_lowered` in Python and, in its spelling, in Java.

**Cost.** A new or idle client's first order takes a round trip, or 3 s if the network is down. Every Rust caller must add `.await`.

**Rejected.** Forbidding a limit below half of that in genesis. It would bring back limits-14 for a mistaken genesis, and would not help an idle client after a rise and a fall.
