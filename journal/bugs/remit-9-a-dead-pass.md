# remit-9: a dead member's pass hides the wallet's own

**Found** by a test of the connector from outside.

**How it showed.** After its member had left, a connector paid and filed nothing. With an expired pass it accepted a wallet that it could not read.

**Cause.** Any member's pass that had not expired was preferred, and even an expired one counted as a right to read.

**Fix.** A member's pass counts only while it has not expired, and its key is a member's in the newest known epoch. Otherwise it is shown last.

**Test.** `a_pass_that_has_expired_or_is_no_members_does_not_hide_the_wallets_own`.

**Cost.** One signature is checked when a pass is given.
