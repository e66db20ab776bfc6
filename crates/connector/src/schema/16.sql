-- From the tables of a2ceeff6.

-- The connector's own wallets that have been checked for movements from before their `since`.
CREATE TABLE IF NOT EXISTS surveyed (wallet TEXT PRIMARY KEY);
-- Restoring a backup from before this step leaves the table behind.
DELETE FROM surveyed;

-- How often the feed has gone back. Whoever has read its movements before that may lack some.
ALTER TABLE feed ADD COLUMN returns BIGINT NOT NULL DEFAULT 0;

-- How many losses the members had accepted when the feed was last rewound.
ALTER TABLE feed ADD COLUMN losses BIGINT NOT NULL DEFAULT 0;

-- How far copies had come in the log, by their own files, when they stopped for a loss.
CREATE TABLE IF NOT EXISTS trail_ends (position BIGINT PRIMARY KEY, block BYTEA NOT NULL);

-- For a wallet in `unproven`: a survey has found that it may have moved in this stretch, which was not filed.
CREATE TABLE IF NOT EXISTS missing (wallet TEXT PRIMARY KEY, since BIGINT NOT NULL, until BIGINT NOT NULL);
DELETE FROM missing;

-- The stretch that the feed has passed without a wallet of `--unwatch`, until that is back and surveyed.
CREATE TABLE IF NOT EXISTS left_out (wallet TEXT PRIMARY KEY, since BIGINT NOT NULL, until BIGINT NOT NULL);

-- The bank has booked the wallet's movements from `since` to before `until` in another way. That counts in
-- a log that has this block at this position.
CREATE TABLE IF NOT EXISTS booked (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    position BIGINT NOT NULL,
    block BYTEA NOT NULL,
    until BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, position, block)
);

-- An earlier release has filed the positions before this one.
ALTER TABLE feed ADD COLUMN upgraded_at BIGINT NOT NULL DEFAULT 0;
UPDATE feed SET upgraded_at = next_position;
-- The connector's own wallets whose statements have been compared with what that release has filed.
CREATE TABLE IF NOT EXISTS compared (wallet TEXT PRIMARY KEY);
DELETE FROM compared;
