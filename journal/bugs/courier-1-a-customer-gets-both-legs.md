# courier-1: a customer is credited with both sides of an exchange, and with its bank's fee

**Found** by a test of the corridor from outside, in plain use.

**How it showed.** Two legs paid the payee's bank, and one named a customer. The feed gave both that `customer`. A bank that had exchanged the money itself could also refund it once in each currency.

**Cause.** The memo named only the customer's wallet, and not the leg.

**Fix.** If several legs pay that wallet, the memo has `leg:NUMBER`. Without it, none has a customer. A leg from a wallet to itself adds nothing to a cap.

**Test.** `a_customer_gets_neither_its_banks_fee_nor_what_that_has_paid_itself`, and all small cases in `payee.rs`.

**Cost.** A payment from an earlier release [names no leg](sluice-6-an-old-payers-customer-is-lost.md). A program that pays one customer in several legs must use one.
