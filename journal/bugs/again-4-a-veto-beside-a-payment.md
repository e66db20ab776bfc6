# again-4: a paid key got a veto, and was then called rejected

**Found by** a test of the fixes from outside.

**How it showed.** Two copies of b1e7e849's connector had raced for keys from two wallets. In version 6 each vetoed those that it had lost, and a new database called 9 of 12 paid keys rejected.

**Cause.** The fix of [known-9](known-9-rejected-and-then-paid.md) vetoed `duplicate_reference` too, and looked only at one wallet's debits, within any horizon.

**Fix.** That reason gets no veto. Nor does a reference that any of the connector's wallets has used. An outbox with a horizon makes none, and says so.

**Test.** `test_no_veto_is_made_of_what_has_been_paid_in_another_way`.

**Cost.** An outbox with a horizon must run once without it.

**vetoes-1.** The next test from outside found the rest: `send` cannot know a connector's other wallets, and still vetoed what one had paid. So the connector counts any other debit before a veto. The test is `test_a_connector_counts_one_wallets_payment_before_anothers_veto`.
