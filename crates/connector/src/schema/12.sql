-- 1 if the reference has another debit that no outbox has made, besides that of `plain_id`.
ALTER TABLE other_debits ADD COLUMN has_more_plain BIGINT NOT NULL DEFAULT 0;
DELETE FROM cursors;
