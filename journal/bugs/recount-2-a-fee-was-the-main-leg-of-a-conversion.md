# recount-2: a fee was the main leg of a conversion

**Found by** a test of the fix for [teller-2](teller-2-a-fee-in-the-last-leg-looked-paid.md), from outside.

**How it showed.** A wallet's conversion of its own dollars, with a fee, was rejected. After the fee alone was sent plainly, `cancel` said "paid".

**Cause.** The fee looked like the end of an exchange: its payer was paid in pesos, and its payee paid none.

**Fix.** In all three SDKs, the end of an exchange must also be the leg whose payee gains most in its currency.

**Test.** Two cases of the table in `sdk/once.json`, with two currencies.

**What stays.** A fee that is the only leg in its currency is still compared by minor units. The main leg is a guess at what the payer meant, and this is its third rule. [teller-10](teller-10-a-corrected-plain-payment-counts-as-a-fee.md) has the same root: an answer that names the plain transfers beside the "no" would need no guess.

**Replaced.** No SDK looks for a main leg any more: see [teller-10](teller-10-a-corrected-plain-payment-counts-as-a-fee.md).
