-- The settlements and releases that are filed under their signers' references, and not their holds'.
CREATE TABLE IF NOT EXISTS misfiled (number BIGINT PRIMARY KEY);
DELETE FROM misfiled;
INSERT INTO misfiled SELECT number FROM movements WHERE json LIKE '%"step":"settle"%' OR json LIKE '%"step":"release"%';
