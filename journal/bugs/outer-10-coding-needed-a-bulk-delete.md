# outer-10: coded history needed a call that the documents do not name

**Found by** a test against other servers.

**How it showed.** On an S3 server without `DeleteObjects`, no whole copy of a coded chunk was ever deleted.

**Cause.** `object_store` makes the bulk call for a single deletion too.

**Fix.** That is switched off.

**Tests.** `a_deletion_needs_only_delete_object`.

**Cost.** None.
