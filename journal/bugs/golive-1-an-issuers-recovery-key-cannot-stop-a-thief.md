# golive-1: an issuer's recovery key could not stop a thief

**Found by** a rehearsal of going live, by the manual.

**How it showed.** A thief had replaced an issuer's signing key. `wallet replace-key --key issuer.recovery` was refused, and asked for a credit. After that credit it said `applied`, and the thief still minted.

**Cause.** The manual had the recovery key made by a plain `wallet new`. Such a file names its own key as its wallet, so the order changed another wallet. Only `localnet` made the file properly, so no test met it.

**Fix.** If a file names its own key as its wallet, and a currency has that key as its recovery key, a change is for that currency's issuer. So files that exist work unchanged. The manual now has `--for` too.

**Test.** `assert_the_issuer_can_lock_a_thief_out`, on the network of the ceremony's test.

**Cost.** Whoever uses an issuer's recovery key as an ordinary wallet too must now name another currency to change that wallet.
