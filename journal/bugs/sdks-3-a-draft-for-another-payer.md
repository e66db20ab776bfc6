# sdks-3: a draft left out its payer, who later paid twice

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** An exchange was drafted with the provider as its payer, and then with Alice. She got the first order. After the folder was lost, her repeat paid again.

**Cause.** `Outbox::store` skipped a check that `submit` made.

**Fix.** Both get their order from one function, `take_up`. It waits until a stored order with other payers or keys has expired, and then makes a new one.

**Tests.** `test_a_stored_order_that_leaves_out_the_payer_is_not_signed` in `test_references.py`, through all three outboxes.

**Cost.** A corrected draft waits for up to a minute.
