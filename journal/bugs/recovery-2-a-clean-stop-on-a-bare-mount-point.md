# recovery-2: a stop was clean on a bare mount point, and after a failed rebuild

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** A validator that was first started on a bare mount point has its folder there, so a stop stored its ending there and exited with 0. That allows a wipe, and the mounted disk then hides the ending. A validator whose only ending was spoiled said `forgot`, and its stop exited with 0 too.

**Cause.** A stop compared the data folder with whatever lay at the archive's path, and asked nothing else.

**Fix.** A stop pins the marked archive, and writes there. Without a marker it still copies, and then exits with 1. It does so too if the start's rebuild failed or passed over an object, and the validator has not caught up since.
We weighed asking for the marker only if the data folder had once seen it. A wipe would lose that knowledge.

**No bug: an old chunk that is missing everywhere.** Such a stop exits with 0, and that is true to A1: the data folder has nothing that the archive lacks. `/whole` says `refilling`. `a1_a_wipe_loses_nothing_more_if_an_old_chunk_was_gone_before_the_clean_stop` shows it, and passed before the fix.

**Tests.** `a1_no_stop_is_clean_on_a_bare_mount_point` and `a1_no_stop_is_clean_after_a_rebuild_that_failed`.

**Cost.** Every stop exits with 1 until the operator has created the marker. Our Kubernetes manifests had none, and now let the first start create it.
