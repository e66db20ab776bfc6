# powercut-3: `audit --config` passed an archive that lacked sealed history

**Found by** a test of the operator's tools from outside.

**How it showed.** An archive was away for two cuts and at the stop, or its ending was cut short. The audit exited with 0. After a wipe of all members on that word, receipts were gone.

**Cause.** It judged the archive by the archive's own newest seal, and read no ending.

**Fix.** The archive must have the data folder's newest seal, and its ending is read. The audit also says at which block the archive alone ends, and to keep the folder if that goes further.
An ending that `--drop-incomplete` has emptied no longer hides the true one from an audit.

An archive that merely has no ending still passes. Every snapshot and every crash looks like that, and the manual has operators audit their backups.

**Test.** `a6_an_audit_says_how_far_the_archive_alone_leads`.

**Cost.** One more read of the ending.
