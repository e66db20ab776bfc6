# cashier-1: an open quote made `pay-file` pay one row's sum to the next row's payee

**Found by** a test of the clients from outside.

**How it showed.** With a column of names before `to`, the cell `"Bob Ltd` swallowed Bob's address and the start of Carol's row. Carol got Bob's 5,000.00, and the status was 0. Two ditto marks did the same.

**Cause.** The guard looked for a hidden address only after a cell's first line. That is where it lies if `to` comes first.

**Fix.** A row is refused if two of its lines have an address, and a cell hides one among other text.

**Test.** `an_open_quote_joins_no_rows_in_any_order_of_columns`.

**Cost.** None known.
