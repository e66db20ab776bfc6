# golive-2: a change of keys changed no key, and said "In force"

**Found by** a rehearsal of going live, by the manual.

**How it showed.** The `mv` after one change was left out. After a leak, the same command exited with 0, `wait` said "In force", and the leaked keys still counted.

**Cause.** An existing `--new-keys` file was taken as it was, although it held the present keys.

**Fix.** That is refused, and the message names the missing step. The ledger already refuses keys that were retired.
The same mistake was in `--new-signer`: with an existing file it made no signer, so the stolen one would have kept its key. That is refused too.
A change without `--new-keys` may still change nothing, since that is how a member withdraws a pending one.

**Test.** `assert_a_change_of_keys_needs_new_keys`, on the network of the ceremony's test.
