-- The first debit under the reference that no outbox has made, whichever one counts. A rejection may have
-- hidden it, so all are read again.
ALTER TABLE other_debits ADD COLUMN plain_id BYTEA;
DELETE FROM cursors;
