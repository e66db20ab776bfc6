# promises-2: a power cut could take the archive's folder, or a new key's name

**Seen** with a trace of `fsync`: a validator made its archive's folder, never synced the folder above, and then deleted the segments
that it had copied there. `governance change-keys` did the same with the only copy of the new keys.

**Cause.** `create_dir_all` syncs nothing. The data folder's own helper synced only what it had just made, so a start that was killed
behind the `mkdir`, or an operator who made the folder, left the same hole.

**Fix.** One function, `disk::create_folder`, syncs the folder and every folder above it, on both sides of a symbolic link, at every
call. The data folder, the archive, and the node's key and settings files use it.

**Tests:** `w1_every_start_syncs_the_names_of_its_data_folder_and_its_archive` and `the_name_of_a_new_key_file_is_synced` trace the real program.

**Cost:** about ten more syncs at each start. We did not try a file system that really drops such a name.
