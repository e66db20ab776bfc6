# admitted-19: an audit passed an emptied archive

**Found by** a review of the known limits, on real processes.

**How it showed.** In a network with one seal, `audit --config` exited with 0 for an archive that had lost every object. It did say to keep the data folder.

**Cause.** The audit allows an archive to be one seal behind, as after a crash. Before the second seal, that allowed an empty one.

**Fix.** An archive with no seal, no ending and no chunk fails beside a folder that has a seal. The archiver copies a chunk at its cut, before the seal comes.
A data folder does not record whether its last stop was clean, and we added no file for that. So an archive that has lost only its newest seal and its endings still looks as after a crash: the audit exits with 0, says where the archive ends, and says to keep the folder.

**Tests.** `an_emptied_archive_fails_the_audit_of_a_network_with_one_seal`.

**Cost.** A crash before the very first object is archived now makes the audit exit with 1, and says truly that the archive holds nothing.
