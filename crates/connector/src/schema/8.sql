-- An older release's wallet was watched by its first movement, and by that of any wallet with a greater number.
-- Without `+ 0`, PostgreSQL walks all movements in order for each wallet that has none.
UPDATE watched SET since = proven.position FROM (
    SELECT wallet, (min(first_number) OVER (ORDER BY number DESC) - 1) / 16 AS position FROM (
        SELECT wallet, number, (SELECT min(number + 0) FROM movements WHERE wallet = listed.wallet) AS first_number
        FROM watched AS listed
    ) AS firsts
) AS proven
WHERE watched.wallet = proven.wallet AND since = 0 AND proven.position > 0 AND NOT EXISTS (SELECT 1 FROM bookmarks);
