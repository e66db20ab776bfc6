# storage-84: memory hid the loss of an archived chunk

**How it showed.** On 576df9c0, `sim --validators 4 --wide` ended with "lacks batch" in seeds 21000439, 21005724 and 21005966, of 7,900. In each, a running validator's archive had silently lost some objects.

**Cause.** The validator still had pages of the local copy that it had deleted, and answered every read from them, correctly. So no read failed, and the loss went unnoticed.
No data was gone: given more time, the scrub found it after 60 s in all three seeds, and peers supplied the chunk.

**A wrong guess.** We first blamed the caches of the archive's pages, and noted only reads of the archive. That mended a small test, and none of the seeds.

**Fix.** History notes the chunks that readers use. Every 10 s repair lists the newest archived group among them, and puts those in doubt that are gone. A confirmed loss starts a review, as before.
Letting the caches expire could empty them between a statement's rehearsal and its reads, so we did not try that.

**Cost.** At most one listing in 10 s, and none while nobody reads archived chunks.

**Tests.** `w10_a_lost_object_is_replaced_although_readers_get_it_from_memory`, and the three seeds in `w10_memory_hides_no_loss_of_an_archived_chunk`. All fail without the fix.
