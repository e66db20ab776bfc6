# sdks-1: a paid reference was called "expired"

**Found** by a test of the SDKs and the paying commands from outside.

**How it showed.** One run was held up by its signer past its deadline, while another paid the same reference. The first said "expired: nothing moved", in the command, Python and Java.

**Cause.** An expiry, a refusal and a rejection are facts about one id. Only after a rejection did the outbox ask what had become of the reference. The same mistake made f+1 passing refusals a verdict while a paused validator held the order (field-1), and an order without an outcome a final conflict (connect-7).

**Fix.** Each SDK has one function, `conclude`, through which every attempt ends. It waits until a refused order has expired, takes up a later attempt in the same folder, and reads the debits again. Other contents without an outcome are `Contested`, after a wait of 10 s. The command also outlasts a refusal if there is no reference, since its next run would sign anew.
We first meant to answer "unknown" at once after a refusal. But each repeat would then sign a new order and hear the same, without end.

**Tests.** `test_an_order_that_expires_while_a_rival_pays…`, `test_a_refusal_is_told_only_once…` and `test_other_contents_without_an_outcome…` in `test_references.py`, through all three outboxes.

**Cost.** A refusal such as `unknown_sender` takes the order's life, 30 s by default. An expiry takes one more reading.
