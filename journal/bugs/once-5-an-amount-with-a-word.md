# once-5: `1,250.00 usd` paid 1.00

**Found by** an attempt to break the fixes of `pay-file` and the connector.

**How it showed.** In a typed file without quotes, `1,250.00 usd` paid 1.00 with a memo, and `12,50 zł` would have paid 12.00.

**Cause.** The check of a split amount passed over capitals after the number, and no small letters.

**Fix.** It passes over any word. See also [twice-3](twice-3-an-amount-before-more-words.md).

**Test.** Two rows in `pay_file_doubts.rs`.

**Cost.** A whole amount before a memo such as `12 months` must be written with a decimal point.
