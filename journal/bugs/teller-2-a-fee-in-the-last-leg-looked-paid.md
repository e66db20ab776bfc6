# teller-2: a fee in the last leg was taken for the debt

**Found by** a test of paying once from outside.

**How it showed.** A payment of a debt and then a fee was rejected. After the fee alone was sent plainly, `cancel` said "paid". After the debt was paid plainly, it said that nothing was paid.

**Cause.** Line 3 of O1 took the last leg for what was asked for. That suits an exchange, but not a payment to several payees.

**Fix.** All three SDKs take the *main leg*: the end of an exchange, or else the leg whose payee gains most.
The largest leg would have been the provider's in an exchange. The largest leg whose payee pays nobody would have been the fee, if the payee bears it. To call every partial match a conflict would have taken back a final "rejected" for a mere fee.

The ledger cannot tell a fee from a second debt. So a smaller share of a split payment that is paid plainly counts as a fee, and the main share alone counts as the payment. A fee in a currency of its own is compared by its minor units.

**Test.** Four cases of the table in `sdk/once.json`, which each SDK runs. None has two currencies.

**Replaced.** No SDK looks for a main leg any more: see [teller-10](teller-10-a-corrected-plain-payment-counts-as-a-fee.md).
