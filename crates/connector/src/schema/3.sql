-- The timestamp of the block at `height`, and the time from which no debit is left out.
-- A cursor without them vouches for nothing, so its debits are read again.
ALTER TABLE cursors ADD COLUMN entry BYTEA;

-- It is missing if a release filed the order that called every rejection final. Such an order is never
-- tried again after one.
ALTER TABLE orders ADD COLUMN format BIGINT;
