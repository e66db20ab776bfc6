# banks-4: an exchange named the payee's customer on the provider's credit too

**Found** by a test of the connector from outside.

**How it showed.** With the memo `customer:007-84`, the payee's feed credited 426.25 MXN to its customer 007. The provider's feed credited 25.00 USD to its own customer 007.

**Cause.** A memo belongs to the whole payment, and its customer went on every leg.

**Fix.** It goes only on legs to the one wallet that is paid and is no provider (see [credits-6](credits-6-a-fee-takes-the-customer.md)). If there are several such wallets, no movement has a customer, and the memo is still there to read.

**Test.** That of [twice-2](twice-2-whose-customer.md), whose fix has replaced this rule.

**Cost.** A payment with a fee for a third wallet must be assigned by its memo.
