# purser-3: an old copy's advice ends the new copy's stop, and the gap is forgotten

**Found by** a test of the connector from outside. It is in the fix of [sluice-3](sluice-3-a-wallet-that-came-back-had-a-gap.md).

**How it showed.** a2ceeff6 had left a credit out. One copy was upgraded, and rightly stopped the feed. The old copy named another cause for that stop, and advised `acknowledge: 0` if there had been no loss. There had been none, so the bank posted that. Once both were upgraded the status was 200, and the credit was neither filed nor asked about.

**Cause.** a2ceeff6 runs `DELETE FROM unproven`. `missing()` counts only the rows of wallets in `unproven`, and the wallet is in `compared`, so nothing looks again.

**Proposed fix.** Let `missing` be the truth: delete its rows only with an answer (`note_answered`), and let `survey` put the wallet of any other row back into `unproven`.

**Test.** `an_acknowledgement_in_an_earlier_releases_copy_ends_no_stop_for_a_gap`, marked as expected to fail. It runs the old copy's statement itself.
