# rebuild-6: a clean stop allowed the wipe of an old chunk's only sound copy

**How it showed.** An attempt from outside to break [the inventory](../what-a-rebuild-needs.md) found it. One bit flipped in the archived copy of the first chunk. All members took turns, were whole, and stopped with 0. After the wipe none could refill.

**Cause.** A review read only the local copy, and a stop only the chunks after the base.

**Fix.** Each review also reads the next 256 MiB of the archive's copies of local chunks, and a stop spends the rest of its 64 MiB on them. In a larger history, rot is still unknown until it is read (known-4). If the archive takes such a chunk and never gives it back, peers still count the member, since the chunk stays local.

**Test.** `a6_a_review_and_a_stop_read_the_archived_copy_of_an_old_local_chunk`.

**Cost.** Each review reads up to 256 MiB more from the archive.
