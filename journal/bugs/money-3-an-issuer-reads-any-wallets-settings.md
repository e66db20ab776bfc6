# money-3: an issuer read any wallet's settings

**Found** by a test of passes from outside.

**How it showed.** The MXN issuer's pass read a firm's approvers, recovery key and daily limit in USD. The firm had no MXN account.

**Cause.** A freeze needs the account's `freeze_sequence`, and only the settings had that. So an issuer's pass opened them whole.

**Fix.** Validators sign a *freeze status*, which has only that number and whether the account is frozen. It is a kind of its own, so it cannot pass for settings or for a balance. It is the same for a wallet without an account.
An issuer's pass opens that, and no settings but its own.

**Rejected.** Demanding that the account exists: an issuer can open any by minting one reserve. Blanking the other fields: f+1 signatures would then prove that a stolen first key controls the wallet.

**Tests.** `a_replaced_key_reads_nothing_more_and_an_issuer_sees_no_balance`, `test_passes.py` and `PassesTest`.

**Cost.** Where reads are private, an issuer's older programs cannot freeze. Newer ones need f+1 upgraded validators.
