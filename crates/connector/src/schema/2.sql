-- How many of these files have run.
ALTER TABLE feed ADD COLUMN steps BIGINT;
-- Names the database, and its backups, to the file that keeps the watched wallets beside it.
ALTER TABLE feed ADD COLUMN name TEXT;
-- The first position at which the wallet's movements are filed.
ALTER TABLE watched ADD COLUMN since BIGINT NOT NULL DEFAULT 0;

-- A row for each URL, under its hash. A new one begins after `feed.last_delivered`.
CREATE TABLE IF NOT EXISTS webhooks (
    name TEXT PRIMARY KEY,
    last_delivered BIGINT NOT NULL,
    -- How often the feed has gone back. A page that was read before that may lack movements.
    rewinds BIGINT NOT NULL DEFAULT 0
);

-- The block of the entry before `position`, for a few positions that the feed has reached.
CREATE TABLE IF NOT EXISTS bookmarks (slot BIGINT PRIMARY KEY, position BIGINT NOT NULL, block BYTEA NOT NULL);

-- Restoring a backup from before this step leaves both tables behind.
DELETE FROM webhooks;
DELETE FROM bookmarks;
