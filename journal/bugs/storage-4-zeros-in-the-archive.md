# storage-4: the archiver uploaded zeros for sectors that it could not read, and deleted the good segment

**Seen** with `EIO` on two reads in a row: four batches became zeros, and nothing was noted.

**Cause.** The object was compared with the bytes that had been read, not with what had been written.

**Fix (W6).** Before a segment moves, every record that the index expects in it is checked. That also finds a changed bit and a file
that was cut short. Released and rewritten records do not count. If one is unreadable, the damage is noted and the segment stays, while
the others move on. It is tried again when the scrub has ended. What is still unreadable then is of no use, such as an uncommitted batch,
and the segment goes with a second note. An unreadable execution record always holds it.
The second note first came before the upload. While the archive was down, that started one scrub after another.

Scanning the bytes alone was the first idea. It misses a file that ends at a record's boundary, and cannot say which records a gap held.

**Tests:** the `w6_` tests in `bad_sectors`, such as `w6_a_read_error_that_passes_puts_no_zeros_in_the_archive`.

**Cost:** each move reads one run of the index (22 MB at most) and computes the segment's checksums.
