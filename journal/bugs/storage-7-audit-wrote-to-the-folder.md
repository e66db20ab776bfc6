# storage-7: `tidewater audit` wrote to the data folder

**Seen** twice. After an audit as root the validator could not open a new index file. And `--data` on a folder that had lost an index run wrote empty
runs for the archived segments, which then read as never written.

**Cause.** The audit opened the store as a validator does, but without the archive.

**Fix.** It opens the files only for reading, under an overlay that keeps every write in memory. So no code in the store has to know that it must not write.
It does not make the archive's folder either. And any store that has used an archive takes a segment for lost only if it sees that archive's stamp (W11).

**Tests:** `a_folder_that_is_opened_to_read_is_recovered_in_memory_and_not_changed`, `w11_a_store_without_its_archive_takes_no_archived_segment_for_lost`.

**Cost:** an index that the audit has to rebuild stays in its memory.
