# recovery-8: a conversion that was killed at once failed the audit of sound files

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** We killed `tidewater upgrade` 150 times, 2 ms later each time. One moment left only `data/upgrade/identity`, and `audit --config` then said that the archive was not mounted.

**Cause.** The audit opened the conversion's part of the archive, which had not been begun. In a folder without a marker, that is an error.

**Fix.** A conversion without any cut is opened without the archive.

**Test.** `a_conversion_that_was_killed_at_once_does_not_fail_the_audit_of_the_old_files`.

**Cost.** None.

**No bug: a lead beside it.** b1e7e849's `governance status` cannot read a pending amendment in version 6. [Old clients with new features](../../docs/compatibility.md#what-later-releases-keep) are not promised, and the changelog now says to upgrade the command first.
