CREATE TABLE IF NOT EXISTS watched (wallet TEXT PRIMARY KEY, since BIGINT NOT NULL) WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS bookmarks (
    network TEXT NOT NULL,
    slot BIGINT NOT NULL,
    position BIGINT NOT NULL,
    block BLOB NOT NULL,
    -- The greatest `feed.rewound` that was known when it was made.
    rewound BIGINT NOT NULL,
    PRIMARY KEY (network, slot)
) WITHOUT ROWID;

-- The feed has stood at the lowest of these.
CREATE TABLE IF NOT EXISTS beginnings (position BIGINT PRIMARY KEY) WITHOUT ROWID;

-- How far the feed had come when this copy learned of the wallet's `since`.
CREATE TABLE IF NOT EXISTS learned (wallet TEXT PRIMARY KEY, position BIGINT NOT NULL) WITHOUT ROWID;

-- Whether the validators have let this copy read the log without a member's pass, when it last asked.
CREATE TABLE IF NOT EXISTS log_access (only_row BIGINT PRIMARY KEY, is_allowed BOOLEAN NOT NULL) WITHOUT ROWID;

-- As in the database, but until they are settled.
CREATE TABLE IF NOT EXISTS left_out (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    until BIGINT NOT NULL,
    dated BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, until, dated)
) WITHOUT ROWID;

-- As in the database.
CREATE TABLE IF NOT EXISTS booked (
    wallet TEXT NOT NULL,
    since BIGINT NOT NULL,
    until BIGINT NOT NULL,
    dated BIGINT NOT NULL,
    PRIMARY KEY (wallet, since, dated)
) WITHOUT ROWID;

-- The bank has answered for this wallet's absences up to this time, or they lacked nothing.
CREATE TABLE IF NOT EXISTS settled (wallet TEXT PRIMARY KEY, dated BIGINT NOT NULL) WITHOUT ROWID;

-- The database's, for a new one in its place.
CREATE TABLE IF NOT EXISTS secret (only_row BIGINT PRIMARY KEY, secret TEXT NOT NULL) WITHOUT ROWID;
