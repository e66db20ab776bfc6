# clients-89: a flood of credits stalls an outbox

**How it shows.** An outbox reads its wallet's statement before it signs, credits included. Python reads about 2,500 movements a second. A stranger who sends more cents than that, which costs $25 a second,
makes each reading longer than the last. Nothing is paid twice, but payments wait until the flood has been read. This is reckoned from the rate of reading; we have not run such a flood.

**Cause.** A signed balance counts all movements together. So only all of them prove that no debit was left out.

**What would mend it.** Each account needs a count and a chain of its debits alone. That changes the account's row, the links in history and what validators sign.
A filter in the validators would not do: they would walk the same chain, f+1 times. To skip the reading would let a restored outbox pay twice.

**Until then,** pay from a wallet that does not take the public's payments, or turn its consent on, which stops all credits that it has not signed.

**Test.** `test_a_strangers_credits_add_nothing_to_an_outboxs_work` is expected to fail.
