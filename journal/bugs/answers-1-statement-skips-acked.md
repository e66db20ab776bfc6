# answers-1, promises-3: a statement left out acked transfers, and said that it had ended

**How it showed.** For about 400 ms after a restart, a catch-up or a handover, a ready validator gave a balance with a count of 1 and an empty statement.

**Cause.** Without a cursor, `Reader::statement` stepped over the newest entries if they had no signatures here yet, as if nobody could have acked them. Others had.

**Fix.** Nothing is skipped. The node fixes the cursor once, at the account's latest movement, waits up to 2 s for that entry's signatures, and otherwise says "behind".

**Test.** `a_block_without_signatures_is_uncertified_and_ends_the_log` used to assert the skip. It now requires `Uncertified`, and still reads the older entry, by its cursor.

**Cost.** The first page of a busy account waits for one block's signatures.

**Review.** The old test asserted the bug. The new one is as strict.
