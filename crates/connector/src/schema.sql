-- The same text serves SQLite and PostgreSQL.

-- One row. Whoever changes `watched` or `movements` updates this row first, so such changes take turns.
CREATE TABLE IF NOT EXISTS feed (
    only_row BIGINT PRIMARY KEY,
    network TEXT NOT NULL,
    -- The first position of the log that has not been filed.
    next_position BIGINT NOT NULL,
    -- The greatest number that a watched wallet has been given.
    last_watched BIGINT NOT NULL DEFAULT 0,
    -- The last movement that the webhook has taken.
    last_delivered BIGINT NOT NULL DEFAULT 0
);

CREATE TABLE IF NOT EXISTS watched (number BIGINT PRIMARY KEY, wallet TEXT NOT NULL UNIQUE);

CREATE TABLE IF NOT EXISTS movements (
    number BIGINT PRIMARY KEY,
    wallet TEXT NOT NULL,
    reference TEXT NOT NULL,
    json TEXT NOT NULL
);
CREATE INDEX IF NOT EXISTS movements_by_wallet ON movements (wallet, number);
CREATE INDEX IF NOT EXISTS movements_by_reference ON movements (reference, number);

-- The outbox. A name is the 16 bytes of a reference, and then the 32 of the wallet that it belongs to.
CREATE TABLE IF NOT EXISTS orders (
    name BYTEA NOT NULL,
    -- From 0, each without its signatures. Or -1, for a transfer that was found to have paid it.
    attempt BIGINT NOT NULL,
    id BYTEA NOT NULL,
    transfer BYTEA NOT NULL,
    PRIMARY KEY (name, attempt)
);

-- What has been read of each wallet's statements, in pieces.
CREATE TABLE IF NOT EXISTS debits (
    wallet TEXT NOT NULL,
    number BIGINT NOT NULL,
    piece BYTEA NOT NULL,
    PRIMARY KEY (wallet, number)
);

-- The orders that are known to be applied, so that a repeat need not ask the validators.
-- An id begins with its deadline, so new rows lie together.
CREATE TABLE IF NOT EXISTS applied (id BYTEA PRIMARY KEY, position BIGINT NOT NULL, date_us BIGINT NOT NULL);

-- How the files that were paid spelled their references.
CREATE TABLE IF NOT EXISTS spellings (name BYTEA PRIMARY KEY, reference TEXT NOT NULL);
