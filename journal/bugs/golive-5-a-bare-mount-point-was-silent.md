# golive-5: history went to a bare mount point in silence

**Found by** a test that followed the manual.

**How it showed.** A validator started on an empty data folder while its archive was not mounted. It filled the mount point. No log line or metric showed that before the next stop.

**Cause.** A first start makes the validator's own folder there, which then stands in for the marker, so every copy succeeded.

**Fix.** The archiver's threads look for the marker every 10 s. A missing one is logged with its remedy, and counts as a failure, which raises `TidewaterArchiveFailing`. The copies still go there: they do no harm, and an operator may merely have forgotten the marker.

**Tests.** `a1_a_first_start_on_a_bare_mount_point_counts_as_a_failure_of_the_archive`.

**Cost.** One look at the folder, with a sync of its unchanged names, every 10 s. A bucket gets no request.
