# ledgerrun-2: after a restart, a height of 2 s ago was "too old"

**Found by** a check of recorded requests against the promises.

**How it showed.** A validator that had restarted just after a cut answered 410 for a height that its peers signed.

**Cause.** A checkpoint has no undo logs, and every height before the oldest of those counted as too old.

**Fix.** One of the last 5 s gets `behind`, so the client asks another validator. That covers balances, settings, debit counts, holds and the supply.

**Test.** `e11_a_recent_height_is_not_called_too_old_after_a_restart`.

**Cost.** One more read of a block's results for such a question, in the first 5 s after the checkpoint.
