# books-4: `cancel` called an earlier gateway's rejection paid

**Found** by an attack on books from outside, with the real earlier gateways.

**Cause.** They kept a rejection as an applied payment of a cent to oneself. Only the connector knew that.

**Fix.** That test is now a part of each SDK's "paid". The book's entry keeps its bit.

**Test.** `test_an_old_gateways_rejection_is_not_called_paid`.
