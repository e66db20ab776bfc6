# warden-6: an audit vouched for an archive with a gap

**Found by** a test of the operator's tools from outside.

**How it showed.** The archive lacked a chunk from before its newest checkpoint, and the data folder had it. `audit --config` exited with 0, and `archived` equalled `height`. A wipe then took the last copy.

**Cause.** The audit passed over an unlisted archived copy, and the inventory looks only at what a rebuild needs.

**Fix.** The audit fails for any local chunk under the archive's newest seal of which the archive lists neither a whole copy nor a piece.

**Tests.** `an_old_chunk_that_only_the_data_folder_has_is_found`.

**Cost.** One listing for each 1,024 local chunks, and one for each piece number if any is lacking.
