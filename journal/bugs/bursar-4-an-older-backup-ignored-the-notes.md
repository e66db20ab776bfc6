# bursar-4: a backup from before a new database ignored that one's notes

**Found by** a test of the connector's fixes from outside. No release has had it.

**How it showed.** After such a restore, the same stop came back after every answer. If the whole machine was restored, there was no stop, and a reader missed a credit.

**Cause.** A new database drew another secret, so the restored one took its notes for a stranger's. Without an absence, the sidecar's stretches were never settled.

**Fix.** A new database takes the secret from the sidecar. A stretch that is put back also opens its absence. To believe any note of the feed's name would stop independent feeds that have the same path and key.

**Test.** `a_backup_from_before_a_new_database_asks_once`.

**Cost.** The sidecar holds the secret, which only tells notes apart.
