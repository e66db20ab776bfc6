# again-6: what an older gateway had rejected was paid without its UETR

**Found by** a test of the fixes from outside.

**How it showed.** The repeat had kept its `TxId`.

**Cause.** An older memo shows no `TxId`, so that one counted as new.

**Fix.** It is new only if the memo shows that there was none.

**Test.** `RepeatsTest.anOlderVetoHoldsBackARepeatThatHasOnlyItsTxIdLeft`.

**Cost.** To pay such a one after all takes a UETR.
