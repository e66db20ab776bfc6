# twice-3: `12,5 zł` and `1,250.00 usd for Q1` still paid 12.00 and 1.00

**Found by** an attempt to break the later fixes of the feed and of `pay-file`.

**How it showed.** Both were typed without quotes.

**Cause.** The fix of once-5 spared a cell with one digit, and looked only at a cell's end.

**Fix.** The check takes the cell's first word.

**Test.** `an_amount_that_a_comma_may_have_split_is_refused`.

**Cost.** A whole amount before a memo such as `2 shirts` must be written with a decimal point.
