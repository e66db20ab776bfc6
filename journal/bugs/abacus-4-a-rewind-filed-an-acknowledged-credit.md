# abacus-4: a rewind filed an acknowledged credit

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** A wallet was funded while the connector was down, added, and acknowledged. A loss spared the funding. The rewind went back to before it, and the feed filed the 5,000.00.

**Cause.** A stretch counted only in a log that had the block at its end. For any other log, a rewind cut it at its own position, which can be well before the loss. The test of [sluice-2](sluice-2-an-old-loss-filed-booked-credits.md) set the tables by hand, and never ran that code.

**Fix.** By [the rule for omissions](../what-an-acknowledgement-covers.md), a stretch's date tells its records from later ones. So a rewind does nothing to it, and that code is gone.

**Test.** `a_rewind_to_before_a_wallet_was_added_files_none_of_its_acknowledged_credits` now accepts a loss and rewinds. The script that showed it now holds.

**Cost.** None. Filing no longer asks the validators about a stretch.
