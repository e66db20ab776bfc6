-- The same text serves SQLite and PostgreSQL.

-- One row. Whoever changes another table updates this row first, so such changes take turns.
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
