# payback-1: an open quote joined two cells of one row

**Found by** an attempt from outside to break the fix of [cashier-1](cashier-1-an-open-quote-joins-two-rows.md).

**How it showed.** `pay-file` paid 4,711.00 for `"INV-1,"950.00","4711"`.

**Cause.** The reader takes text after a closing quote as more of that cell, and the guard looked only at rows of several lines.

**Fix.** A cell that holds a separator must be quoted as a whole.

**Test.** `an_open_quote_joins_no_rows_in_any_order_of_columns`.

**Cost.** None for well-formed CSV.
