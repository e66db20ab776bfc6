# storage-24: a start's sample passed over what was out of reach, and was never read again

**Seen** by reading, and then in a test. Old objects are removed during maintenance, and the validator starts before its store answers. It was whole, and stayed so until the slow scrub came by, which can take weeks.

**Fix.** After the start, one sample follows another, at one block every 4 s. That also finds a large loss under a running validator, as when a bucket lets old objects expire.

We did not make "whole" wait for the store. What is out of reach is not lost, and an outage would then stop every turn and every handover.

**Test:** `w15_a_later_sample_finds_a_loss_that_the_starts_could_not`.

**Cost:** one more block is read every 4 s, mostly from the archive. The caches of the archive are dropped before each sample.

**Review,** by reading only. A sample reads nothing above the synced and executed blocks, and rests during a refill, so it notes no false damage. Nothing was found.
