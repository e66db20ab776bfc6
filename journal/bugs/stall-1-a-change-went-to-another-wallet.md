# stall-1: the change of a wallet went to an issuer

**Found by** a test of the operator's tools from outside.

**How it showed.** A firm's ordinary key was also a currency's recovery key. `wallet replace-key` with it said "applied", left its own key in force, and replaced the issuer's.

**Cause.** Our fix of [golive-1](golive-1-an-issuers-recovery-key-cannot-stop-a-thief.md) took every such key file for the issuer's.

**Fix.** It does so only if the key's own wallet has never had money and issues none, and never for a freeze or a seizure. Otherwise the command refuses, and asks for `--for WALLET`. To choose the own wallet then would have let a thief bring golive-1 back with one credit.

**Test.** `a_key_with_its_own_wallet_must_say_whether_it_acts_for_an_issuer`.

**Cost.** A new option, and one read for each currency when such a file is used.
