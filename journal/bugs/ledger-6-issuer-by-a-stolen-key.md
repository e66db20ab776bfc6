# ledger-6: a wallet that replaced its stolen key still became an issuer, and the thief took it

**How it showed.** A thief consented, with Alice's first key, to her wallet issuing his currency. While the amendment was pending she replaced her keys.
The handover gave the wallet the thief's recovery key all the same, and he spent her dollars.

**Cause.** G7 was checked when the amendment was accepted, and not when it took effect.

**Fix.** A wallet's first change drops a pending amendment that would make it an issuer. Keeping her recovery key would not do, since a quorum can reset any issuer,
and rejecting her change would leave her no defence.

**Test.** `authority::g7_a_wallet_that_replaces_its_keys_while_the_amendment_is_pending_keeps_them`.

**Cost.** A new rule of execution. The future issuer can cancel everything else in that amendment, so a currency is best added alone.
