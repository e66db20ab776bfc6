# salvage-7: a standstill in which nobody had forgotten

**Found by** a test of recovery from outside, on real processes.

**How it showed.** Three members went back to backups while the fourth was catching up. All said `starting` for good, and no step of the manual applied.

**Cause.** The fourth's certificates covered the others' marks, but nobody had those blocks' batches. `/ready` had no word for that.

**Fix.** `/ready` says that it waits for blocks once execution has stood before a final block for 20 s, and the manual leads from there to `--drop-incomplete`. Only operators can decide to give those blocks up.

**Test.** `only_a_long_wait_at_one_block_is_a_standstill`.

**Cost.** None.
