-- A feed without bookmarks reads again from its last movement on. Wallets are numbered as they are watched,
-- so those after the last that has a movement may have been watched only just now.
UPDATE watched SET since = (SELECT next_position FROM feed)
WHERE since = 0 AND NOT EXISTS (SELECT 1 FROM bookmarks) AND number > COALESCE(
    (SELECT max(number) FROM watched AS filed WHERE EXISTS (SELECT 1 FROM movements WHERE wallet = filed.wallet)),
    0
);
