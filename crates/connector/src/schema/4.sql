DROP TABLE IF EXISTS spelled;
DROP TABLE IF EXISTS doubts;

-- Earlier cursors left the applied orders out of `other_debits`.
DELETE FROM cursors;
DELETE FROM other_debits;

-- 1 if an outbox has made it. Of a reference's debits the first such is kept, or else the first.
ALTER TABLE other_debits ADD COLUMN claims BIGINT NOT NULL DEFAULT 0;
