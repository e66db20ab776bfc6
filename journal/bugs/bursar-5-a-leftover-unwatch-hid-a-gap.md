# bursar-5: with a pass and a leftover `--unwatch`, a restored feed filed a gap unasked

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** The credit was filed behind a reader, and the feed never stopped.

**Cause.** The log files every watched wallet, but the survey still passed over those of `--unwatch`.

**Fix.** One function says which wallets a copy files, and all steps ask it.

**Test.** `a_restored_feed_with_a_pass_and_a_leftover_unwatch_stops`.

**Cost.** A feed that gets a pass stops once for such a wallet.
