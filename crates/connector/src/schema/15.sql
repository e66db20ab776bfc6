-- Payments rest on the wallets' books. `orders` and `other_debits` stay, to be carried over into those.
-- Without these tables, an earlier release that still runs gives no answer about a payment.
DROP TABLE IF EXISTS cursors;
DROP TABLE IF EXISTS applied;
DROP TABLE IF EXISTS spellings;

-- In its book, all the connector's wallets claim their keys.
ALTER TABLE feed ADD COLUMN group_wallet TEXT;

-- A random number that tells this feed's notes from those of another with its name.
ALTER TABLE feed ADD COLUMN secret TEXT;
-- The ledger's time when the feed first ran with that secret.
ALTER TABLE feed ADD COLUMN secret_since BIGINT;
-- A call that the log has and the database lacks, and the position from which it has watched wallets.
ALTER TABLE feed ADD COLUMN lost_call TEXT;
ALTER TABLE feed ADD COLUMN lost_from BIGINT;
-- The bank has made up for the lost calls that watched from this position or later, up to this time.
ALTER TABLE feed ADD COLUMN acknowledged_from BIGINT;
ALTER TABLE feed ADD COLUMN acknowledged_until BIGINT;

-- The wallets that b1e7e849 may have watched before their `since`, and filed through an accepted loss.
CREATE TABLE IF NOT EXISTS unproven (wallet TEXT PRIMARY KEY);
DELETE FROM unproven;
-- 5a038357 left no mark on those that it migrated. But it set `earliest` to the feed's position, and lowered
-- that only as far as some wallet's `since`. So a database in which it is lower than all was not b1e7e849's.
INSERT INTO unproven SELECT wallet FROM watched
WHERE since > 0 AND NOT EXISTS (SELECT 1 FROM feed WHERE earliest < (SELECT min(since) FROM watched));

-- Each key that was told to be rejected, cancelled or in conflict, with each wallet whose book must have it.
CREATE TABLE IF NOT EXISTS told (
    number BIGINT PRIMARY KEY,
    wallet TEXT NOT NULL,
    reference BYTEA NOT NULL,
    id BYTEA NOT NULL,
    UNIQUE (wallet, reference)
);

-- The number of the last movement that has been deleted for its age.
ALTER TABLE feed ADD COLUMN pruned BIGINT NOT NULL DEFAULT 0;

-- How many rows `movements` has been given.
ALTER TABLE feed ADD COLUMN filed BIGINT NOT NULL DEFAULT 0;
-- References are random, so in one order each new row would change a page of its own. Rows that are filed
-- at about the same time share a span, and so a few pages. A search looks into every span.
ALTER TABLE movements ADD COLUMN span BIGINT NOT NULL DEFAULT 0;
DROP INDEX movements_by_reference;
CREATE INDEX movements_by_reference ON movements (span, reference, number);
