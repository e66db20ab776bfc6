# again-7: `pay-file` paid 2,027.00 for `$950.00`

**Found by** a test of the fixes from outside.

**How it showed.** `Rent Jan 15, 2027,$950.00,` was paid as its cells stood.

**Cause.** The fix of [tellers-2](tellers-2-a-comma-before-the-amount.md) sought only a bare later number.

**Fix.** One with a sign or a currency counts too.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** None.

The same test found that `2027-01` is paid again as `Kohi-2027`. That has the shape of `BONUS-2027`, and is a part of [paying-1](paying-1-a-month-in-another-language.md).

**vetoes-3.** Our first fix refused memos such as `Rent 01.2027`, and missed `USD 950`. Only a sign, a currency's code or its symbol may stand beside the number.
