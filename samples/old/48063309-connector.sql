BEGIN TRANSACTION;
CREATE TABLE feed (
    only_row BIGINT PRIMARY KEY,
    network TEXT NOT NULL,
    -- The first position of the log that has not been filed.
    next_position BIGINT NOT NULL,
    -- The greatest number that a watched wallet has been given.
    last_watched BIGINT NOT NULL DEFAULT 0,
    -- The last movement that the webhook has taken.
    last_delivered BIGINT NOT NULL DEFAULT 0
);
INSERT INTO "feed" VALUES(1,'NETWORK',2,1,0);
CREATE TABLE movements (
    number BIGINT PRIMARY KEY,
    wallet TEXT NOT NULL,
    reference TEXT NOT NULL,
    json TEXT NOT NULL
);
INSERT INTO "movements" VALUES(18,'BOB','4f4c4400000000000000000000000000','{"position":1,"leg":0,"side":"credit","wallet":"BOB","counterparty":"tw17a8e4gxwv0yn6z9tjgyfw8ajceu28pxvy8g20p370ltqqfxlyx0s5rh0hp","amount":"1.50","currency":"USD","reference":"OLD","memo":"rent","id":"00066492bb430b70c58ecc8f1fb75143bc07e2173a5e0d696df05214af3628ae","time":"2027-01-08T18:00:00.413226Z"}');
CREATE TABLE watched (number BIGINT PRIMARY KEY, wallet TEXT NOT NULL UNIQUE);
INSERT INTO "watched" VALUES(1,'BOB');
CREATE INDEX movements_by_wallet ON movements (wallet, number);
CREATE INDEX movements_by_reference ON movements (reference, number);
COMMIT;
