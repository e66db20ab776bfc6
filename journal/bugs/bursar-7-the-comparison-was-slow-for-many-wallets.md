# bursar-7: the comparison after an upgrade was slow for many wallets

**Found by** a test of the connector's fixes from outside. The fix of sluice-3 had caused it.

**How it showed.** With 5,000 watched wallets, readers got 503 for 63 s, on three shared cores.

**Cause.** Only four accounts were compared at once, and each waited for the validators.

**Fix.** 64 are, of which four use the database.

**Test.** None, since tests assert no speed.

**Cost.** More calls to the validators at once.
