# storage-23: clients that read old history could fill the disk while the archive was down

**Seen** by reading, and then in a test. Any client could do it, at the very time when nothing can leave the disk. A full disk signs no batches.

**Cause.** A record or a batch that was only out of reach was reported like a lost one. Peers supplied it, and it was stored, without any limit.

**Fix (W16).** The first such read notes the free space. Copies are asked for until an eighth of that has gone, and never while the disk is short of space. What is under way by then still arrives.
What is really lost is fetched as before.

**Tests:** `w16_readers_of_an_archive_that_is_out_of_reach_do_not_fill_the_disk`, `w16_an_outage_has_one_allowance_however_long_it_lasts`.

**Cost:** beyond the limit, a scrub or a refill that needs an archived batch waits for the archive. A restart grants another eighth.

**Review.** The limit does not stop the fetching of a lost archive (W11), with a quarter of the free space gone. By reading, no caller of `may_fetch` holds the ledger's lock.
