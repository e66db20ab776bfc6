-- The same text serves SQLite and PostgreSQL.
-- A restore makes each table, then fills it, and then gives it its keys. Nobody must act on one that is half
-- full, so statements name a key in ON CONFLICT or GROUP BY, and fail until it is there.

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

-- The outbox. A reference is used once among all wallets, so a repeat that names another pays nothing.
CREATE TABLE IF NOT EXISTS orders (
    reference BYTEA NOT NULL,
    -- From 0, each without its signatures. Or -1, for a transfer that was found to have paid it.
    attempt BIGINT NOT NULL,
    id BYTEA NOT NULL,
    transfer BYTEA NOT NULL,
    PRIMARY KEY (reference, attempt)
);

-- Every debit of an account up to its cursor is in `other_debits`, whichever outbox has made it.
-- A row without a currency says the same of a whole set of wallets, up to the ledger's time in `height`.
CREATE TABLE IF NOT EXISTS cursors (
    wallet TEXT NOT NULL,
    currency TEXT NOT NULL,
    height BIGINT NOT NULL,
    debit_count BIGINT NOT NULL,
    PRIMARY KEY (wallet, currency)
);
CREATE TABLE IF NOT EXISTS other_debits (reference BYTEA PRIMARY KEY, id BYTEA NOT NULL);

-- The orders that were seen to be applied. That is believed only of one that is among the debits too.
-- An id begins with its deadline, so new rows lie together.
CREATE TABLE IF NOT EXISTS applied (id BYTEA PRIMARY KEY, position BIGINT NOT NULL, date_us BIGINT NOT NULL);

-- How the files that were paid spelled their references.
CREATE TABLE IF NOT EXISTS spellings (name BYTEA PRIMARY KEY, reference TEXT NOT NULL);
-- The other debits whose spellings are there too.
CREATE TABLE IF NOT EXISTS spelled (id BYTEA PRIMARY KEY);
-- Those whose references were too long for the ledger to show, each with the hash of its leg.
CREATE TABLE IF NOT EXISTS doubts (id BYTEA PRIMARY KEY, leg BYTEA NOT NULL);
