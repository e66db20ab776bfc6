# epochs-14: after the limit on deadlines was more than halved, a new client's first transfers were refused

**How it showed.** In the review of G14. With the limit lowered from 60 s to 10 s, a new client's first order had a deadline in 30 s. Once G14's grace was over, validators refused that with `deadline_too_far`.

**Cause.** Making an order asked no validator, and took half of the newest limit that the client knew. That is the one in genesis, unless it has saved handovers or has refreshed.

**Fix.** Java now refreshes, if that is due, before it chooses a deadline. Python already did, by way of the currency. Rust's `order` is not async and cannot ask. So its SDK keeps a transfer that hears
`deadline_too_far`, and sends it again once it is valid. It does so only if its own handovers bear the refusal out, so a liar gains nothing, and only for a deadline that the SDK could have chosen.

**Tests.** `g14_a_new_clients_first_transfer_is_paid_after_the_limit_was_lowered` in Rust, and `a_new_clients_first_order_is_within_a_limit_that_was_lowered` in Python and, in its spelling, in Java.
In Rust the order's deadline is still the far one, so `g14_a_new_clients_first_order_is_within_a_limit_that_was_lowered` is still expected to fail.

**Cost.** In Rust such a transfer waits for half of the old limit less the new one: 20 s in the example, and nearly 5 minutes at worst. `Client::refresh` avoids that.
In Java, making an order can take a round trip, or 3 s if the network is down.

**Rejected.** Forbidding a limit below half of that in genesis. It would bring back limits-14 for a mistaken genesis, and would not help an idle client after a rise and a fall.
Making `order` async would break every caller.
