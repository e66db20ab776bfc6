-- Up to this position, the feed has run without a wallet that was then put back.
ALTER TABLE feed ADD COLUMN doubted_until BIGINT NOT NULL DEFAULT 0;
-- The first position at which that has kept a movement from the readers.
ALTER TABLE feed ADD COLUMN missed_from BIGINT;
