# crowd-1: the least memory setting of b1e7e849 no longer starts

**Found** by a test of the fixes from outside.

**How it showed.** After the upgrade, a validator with `memory_mib = 14236` exited, and asked for 14,419.

**Cause.** That is the price of [known-36](known-36-memory-beyond-the-bound.md). The old least was no true bound, so the refusal stays. But the upgrade's page said that `node.toml` needs no change.

**Fix.** That page and the changelog give the step. `tidewater upgrade` does not check the setting beforehand.

**Test.** `too_little_memory_for_genesis` shows that the refusal names the need, and changes no file.
