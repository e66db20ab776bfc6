# courier-8: a word in a memo makes a payment a refund

**Found** by a test of the corridor from outside.

**How it showed.** A customer typed `refund:ID:AC04` into a memo. Both banks took the payment for a refund, and the true refund then got `AM09`.

**Cause.** The caller's memo follows the connector's own words, and every reader searches all of it.

**Fix.** Such a memo gets 422 unless the call has `refund_of`. A key that is used already still gets its answer.

**Test.** `a_word_in_a_memo_makes_no_refund`.

**Cost.** None.
