# twice-2: a provider that paid on in parts got the customer

**Found** by a tester who tried to break the later fixes of the feed and of `pay-file`.

**How it showed.** A wallet passed 100 on as 40, 30 and 30, and its own credit named the customer. A payee's fee in another currency takes the customer too.

**Cause.** Each leg was compared with half, and not their sum.

**Fix.** Their sum is.

**What is still open.** A fee in another currency has the same legs as an exchange, and the connector knows no rates. The memo would have to name its leg.

**Test.** `a_provider_that_passes_the_money_on_in_parts_has_no_customer`. `a_payee_that_pays_a_fee_in_another_currency_has_its_customer` is marked.

**Cost.** None.
