-- From the tables of b1e7e849 to those of 5a038357.

-- The number of the last of these files that has run.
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

-- The settlements and releases that are filed under their signers' references, and not their holds'.
CREATE TABLE IF NOT EXISTS misfiled (number BIGINT PRIMARY KEY);
DELETE FROM misfiled;
INSERT INTO misfiled SELECT number FROM movements WHERE json LIKE '%"step":"settle"%' OR json LIKE '%"step":"release"%';

ALTER TABLE cursors ADD COLUMN entry BYTEA;
-- It is missing if a release filed the order that called every rejection final.
ALTER TABLE orders ADD COLUMN format BIGINT;
ALTER TABLE other_debits ADD COLUMN claims BIGINT NOT NULL DEFAULT 0;
ALTER TABLE other_debits ADD COLUMN plain_id BYTEA;
ALTER TABLE other_debits ADD COLUMN has_more_plain BIGINT NOT NULL DEFAULT 0;
DROP TABLE IF EXISTS spelled;
DROP TABLE IF EXISTS doubts;

-- When the feed was last rewound. The copies' own bookmarks from before that count no more.
ALTER TABLE feed ADD COLUMN rewound BIGINT NOT NULL DEFAULT 0;

-- The lowest position at which the feed is known to have stood.
ALTER TABLE feed ADD COLUMN earliest BIGINT;

-- Up to this position, the feed has run without a wallet that was then put back.
ALTER TABLE feed ADD COLUMN doubted_until BIGINT NOT NULL DEFAULT 0;
-- The first position at which that has kept a movement from the readers.
ALTER TABLE feed ADD COLUMN missed_from BIGINT;

-- Up to this position, what was filed before the first bookmark has been compared with the log.
ALTER TABLE feed ADD COLUMN rechecked BIGINT NOT NULL DEFAULT 0;
-- The position at which they differ.
ALTER TABLE feed ADD COLUMN differs_at BIGINT;

-- A feed without bookmarks reads again from its last movement on. Wallets are numbered as they are watched,
-- so those after the last that has a movement may have been watched only just now.
UPDATE watched SET since = (SELECT next_position FROM feed)
WHERE since = 0 AND NOT EXISTS (SELECT 1 FROM bookmarks) AND number > COALESCE(
    (SELECT max(number) FROM watched AS filed WHERE EXISTS (SELECT 1 FROM movements WHERE wallet = filed.wallet)),
    0
);

-- An older release's wallet was watched by its first movement, and by that of any wallet with a greater number.
-- Without `+ 0`, PostgreSQL walks all movements in order for each wallet that has none.
UPDATE watched SET since = proven.position FROM (
    SELECT wallet, (min(first_number) OVER (ORDER BY number DESC) - 1) / 16 AS position FROM (
        SELECT wallet, number, (SELECT min(number + 0) FROM movements WHERE wallet = listed.wallet) AS first_number
        FROM watched AS listed
    ) AS firsts
) AS proven
WHERE watched.wallet = proven.wallet AND since = 0 AND proven.position > 0 AND NOT EXISTS (SELECT 1 FROM bookmarks);
