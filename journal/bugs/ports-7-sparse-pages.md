# ports-7: one page of the log could take 1 GiB

**How it showed.** A lying author filled batches with repeats and one new transfer each. A page of 257 such entries, 49 KiB in all, held 251 MiB.

**Cause.** Each entry's transfer was a slice of its batch, and kept all of it alive. Only the number of entries bounded a page.

**Fix.** Every entry is a copy, and a page ends once its batches add up to 4 MiB.

**Test.** `a_page_of_the_log_reads_few_full_batches_and_keeps_none_alive`, which fails without the copy. The first proof passes.

**Cost.** One copy of each entry, and shorter pages over such a stretch of the log.
