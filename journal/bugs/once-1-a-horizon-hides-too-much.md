# once-1, once-3: a horizon hid more than old references

**Found by** an attempt to break the fixes of `pay-file` and the connector.

**How it showed.** With `--horizon`, a connector missed its wallets' markers and named another group key, so a new key was paid twice. After the upgrade, `pay-file --horizon` paid `123`, although its own outbox had paid `000123`. The fix of known-10 had brought both in.

**Cause.** Markers and earlier spellings are found among the debits, which the horizon cuts off.

**Fix.** `pay-file` reads all debits. A connector with several wallets takes a horizon only with `--group-key`.

**Test.** `a_horizon_hides_no_spelling_and_no_group_key`.

**Cost.** The first run of `pay-file` cannot be shortened.
