# clients-15: running `wallet open` again left a recovery key that recovers nothing

**How it showed.** After `dave.recovery` had been moved away, as the command advises, a repeat made a new one and exited with 5.

**Cause.** The file was made before the wallet's settings were read.

**Fix.** It is made only if the wallet has no recovery key, and still before the change is signed. A file that is not the named key is an error. It costs nothing.

**Test.** `opening_a_wallet_again_leaves_no_false_recovery_key`.
