# clients-89: a flood of credits stalls an outbox

**How it showed.** An outbox read its wallet's statement before it signed, credits included. Python reads about 2,500 movements a second. A stranger who sent more cents than that, which costs $25 a second,
made each reading longer than the last. Nothing was paid twice, but payments waited until the flood had been read. This was reckoned from the rate of reading; we never ran such a flood.

**Cause.** A signed balance counts all movements together. So only all of them prove that no debit was left out.

**Fix.** Each account counts its debits too, validators sign that count, and each debit links to the one before (E23). All three SDKs prove the debits complete exactly as they prove a statement.
[Compact rows](../compact-rows.md#debits) says how that fits in a row, and which designs lost.

**Cost.** About two more bytes of history for each transfer, and 20 to 40 bytes of memory for an account that has had 63 credits in a row. A stranger can still make one validator pass 63 credits for each of a wallet's debits,
by sending 62 after each. The client verifies none of them.

**Tests.** `test_a_strangers_credits_add_nothing_to_an_outboxs_work`, and the tests that begin with `e23`.
