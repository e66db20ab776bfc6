# twice-2, tellers-1, tellers-10: the feed named a customer on the wrong credit

**Found by** an attempt to break the later fixes of the feed and of `pay-file`. A later test of the connector from outside found two more such shapes of legs.

**How it showed.** A wallet passed 100 on as 40, 30 and 30, and its own credit named the customer. A payee's fee in another currency took the customer too.

**Cause.** The connector guessed the payee from the legs. A fee in another currency has the same legs as an exchange, so three such rules failed: those of banks-4, of credits-6, and this bug's first.

**Fix.** It no longer guesses. If several wallets are credited, the memo names the payee, as `customer:007-84 at:ADDRESS`, or no movement has a customer. Older connectors read the number as before.
A settlement is judged by its hold's legs. Otherwise a resolver that settled only the fee made that the one payee (tellers-10).

**Test.** `feed::among_several_payees_only_the_one_that_the_memo_names_has_the_customer`. It has the cases of the three tests of the deleted rule, each with and without the name. Also `a_holds_own_terms_say_whose_customer_its_settlement_pays`.

**Cost.** Senders of exchanges must add that word. Until they do, the payee's bank assigns the credit by its memo. The connector and `pay-file` make only payments with one payee.
