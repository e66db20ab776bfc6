-- From the tables of a2ceeff6.

-- The connector's own wallets that have been checked for movements from before their `since`.
CREATE TABLE IF NOT EXISTS surveyed (wallet TEXT PRIMARY KEY);
-- Restoring a backup from before this step leaves the table behind.
DELETE FROM surveyed;

-- The wallets whose movements --unwatch has left out from `since` on. `until` is set once they are a --key again.
CREATE TABLE IF NOT EXISTS unwatched (wallet TEXT PRIMARY KEY, since BIGINT NOT NULL, until BIGINT);
DELETE FROM unwatched;

-- How often the feed has gone back. Whoever has read its movements before that may lack some.
ALTER TABLE feed ADD COLUMN returns BIGINT NOT NULL DEFAULT 0;

-- How many losses the members had accepted when the feed was last rewound.
ALTER TABLE feed ADD COLUMN losses BIGINT NOT NULL DEFAULT 0;
