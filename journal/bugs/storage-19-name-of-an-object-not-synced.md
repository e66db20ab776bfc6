# storage-19: an object's name might never be synced, if the process that put it was killed

**Seen** by reading, as a sibling of promises-2. A kill between an object's rename and the sync of its folder leaves the object visible.
Since W13 the next process finds the same bytes there, puts nothing, and removes the segment. A power cut could then take the name.

**Fix (W6).** Every start also syncs the folders inside a folder archive.

**Test:** `w1_every_start_syncs_the_names_of_its_data_folder_and_its_archive`, which now asks for that too.

**Cost:** a few syncs at a start.
