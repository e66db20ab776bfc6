# payers-3: `pay-file` paid 2,027.00 for `"950,00"`

**Found by** a test of the fixes from outside.

**How it showed.** `Rent Jan 15, 2027,"950,00",` was paid as its cells stood.

**Cause.** The fix of [tellers-2](tellers-2-a-comma-before-the-amount.md) sought the later number only with a decimal point.

**Fix.** It seeks both marks.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** None.
