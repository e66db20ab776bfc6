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

-- The next three have omissions: a wallet's movements from `since` to before `until`, that are no later than `dated`.

-- For a wallet in `unproven`: a survey has found that it may have moved there.
CREATE TABLE IF NOT EXISTS missing (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    until BIGINT NOT NULL,
    dated BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, until, dated)
);
DELETE FROM missing;

-- The feed has passed these without a wallet of `--unwatch`, which is not yet back and surveyed.
CREATE TABLE IF NOT EXISTS left_out (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    until BIGINT NOT NULL,
    dated BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, until, dated)
);

-- The bank has booked these in another way.
CREATE TABLE IF NOT EXISTS booked (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    until BIGINT NOT NULL,
    dated BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, dated)
);

-- An earlier release has filed the positions before this one. It is 0 once all those have been compared.
ALTER TABLE feed ADD COLUMN upgraded_at BIGINT NOT NULL DEFAULT 0;
UPDATE feed SET upgraded_at = next_position;
-- The wallets whose statements have been compared with what that release has filed.
CREATE TABLE IF NOT EXISTS compared (wallet TEXT PRIMARY KEY);
DELETE FROM compared;

-- Each wallet's last time under `--unwatch`. It accounts for the ledger's notes up to `dated`.
CREATE TABLE IF NOT EXISTS absences (wallet TEXT PRIMARY KEY, dated BIGINT NOT NULL, is_open BIGINT NOT NULL);
DELETE FROM absences;
-- The `losses` for which the feed has made its notes again.
ALTER TABLE feed ADD COLUMN noted_losses BIGINT NOT NULL DEFAULT 0;
