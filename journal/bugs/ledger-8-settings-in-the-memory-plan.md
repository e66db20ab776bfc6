# ledger-8: the memory plan left out wallets' settings

**How it showed.** By reading. If each of 4,000,000 wallets names a recovery key, that takes 690 MiB, which the plan did not count.

**Cause.** The plan had no term for settings, and took every entry of the undo log for a plain transfer's.

**Fix.** Every account is counted with its wallet's settings and a freeze, and every recent transfer as a change of settings. The undo log now keeps one copy for each wallet and block, not for each change.

**Test.** `every_wallet_may_have_settings_and_every_transfer_may_change_some`. The sizes are worked out from the types.

**Cost.** With ledger-3, the bound rises by 2.1 GiB for four validators and 1.5 GiB for a hundred. Real use is the same.

**Review.** On a real validator, 480,000 first changes of settings took 170 bytes each more than as many payments of the same size, where the plan has 208 and the undo log. With 200,000 it was 320 to 380, which we put down to the undo log and the allocator. Freezes were not measured.
