# operator-6: when only `signer.key` is lost, no new keys open the member's data folder

**Found by** a test of the operator's tools from outside.

**How it showed.** `change-keys` with `--keys` failed for want of the signer. Without `--keys`, the new keys could not open the sound data folder or the archive, so the member had to fetch all history again.

**Cause.** Only the old signer could make keys that kept the storage secret. A new signer came only with a new secret. A stolen signer would also have made its own successor.

**Fix.** `change-keys --new-signer` keeps the secret, and makes a new signer. The failure names that option. It is never chosen unasked, since a signer may only be away.

**Test.** `lost_signer::new_keys_with_a_new_signer_open_the_same_data_folder_and_vote`. The cost is one option.
