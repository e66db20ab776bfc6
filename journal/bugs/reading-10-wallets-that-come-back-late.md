# reading-10: readers missed the credits of a wallet that was put back late

**Found by** a test of the connector from outside, as a lead.

**How it showed.** After a restore, a copy that had never known of Carol's wallet went on first, and a reader passed her credit. The copy that knew then filed it, behind the reader's `after`.

**Cause.** Putting a wallet back took the webhooks back, and told no reader.

**Fix.** Each copy notes how far the feed was when it learned of a wallet. If the database has come further without it, and filing that stretch again finds a new movement, an `after` beyond that gets 409. A call of `/v1/watched` with that `from` ends this.
An `after` does not show whether its reader has gone back, so that one call speaks for all readers. A plain restore needs none.

**Test.** `feed::readers_are_told_if_a_wallet_is_put_back_after_they_have_passed_its_credit`.

**Cost.** One more query for each page that is read, and two new columns with their migration.
