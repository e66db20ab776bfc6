# clients-76: a transfer of another network was called expired

**How it showed.** In a review. After a crash, a bank submits its saved transfers again, but with the genesis file of its test network. Once their deadlines have passed, Java and Python ended with
"expired without taking effect; it is safe to sign it anew", although they had been paid. In Rust and Python, an outbox with such a client also gave the paid reference a new attempt.

**Cause.** A transfer that has no verdict by its deadline is looked up by its id, and an id does not show its network. The outbox named its files by the order's network, and asked the client's.

**Fix.** `submit` refuses such a transfer as `wrong_network`, and asks nobody, as Rust's did. An outbox refuses such an order before it stores or signs anything. The refusal's text now says that only the other network can tell the outcome.

**Tests.** `test_a_transfer_of_another_network_is_not_called_expired`, its namesake in Java, and `an_outbox_does_not_free_a_reference_on_another_networks_word` in Rust failed before. Its namesake in Rust passed already. The planted bug is `another-network-frees-a-reference`.

**Limit.** Whoever gives only an id, as to `receipt get`, gets the answer of the network that they ask. [clients-81](clients-81-advice-that-asked-another-network.md) shows why that is the right one.

**Review.** The first fix named an outbox's files by the client's network, as Java's did. That was worse: the outbox no longer met the paid order, and gave out a fresh one to be signed, valid on the real network.
The three tests now demand the refusal. `payment draft --out` also replaced another network's signed transfer, on our validators' word that it had expired: `a_draft_never_replaces_a_payment_of_another_network` failed before.
Python and Java now give the refusal's warning too, since their callers were told to sign anew, or to look the id up.

**Second review.** Python's test fails with the outbox of the first fix: "a second order is signed". The three tests are only stricter, and none depends on the machine's speed.
By reading, each outbox refuses before its first file and its first signature, and `payment draft --out` was the only command that replaced a transfer on the strength of a lookup.
