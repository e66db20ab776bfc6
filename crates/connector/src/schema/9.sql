-- Up to this position, what was filed before the first bookmark has been compared with the log.
ALTER TABLE feed ADD COLUMN rechecked BIGINT NOT NULL DEFAULT 0;
-- The position at which they differ.
ALTER TABLE feed ADD COLUMN differs_at BIGINT;
