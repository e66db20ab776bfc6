# outages-4: a validator that started before its archive was mounted moved history under the mount point

**Seen** on four nodes: no failure was counted, and once the mounts were there an acked transfer read as "behind" on all.

**Cause.** Nothing told the archive from any other place that takes objects and gives them back.

**Fix (W11).** The first start puts a stamp in the archive, and the data folder remembers that. The stamp is looked for before and
after each write, and before a segment is taken for lost. While it is missing nothing moves, and the validator is not whole.

We chose not to wait for an operator before old history can be read again. The validator cannot tell a late mount from a lost archive, so
it fetches its history from peers while its disk has room, and saves no note. That ends as soon as the stamp is back. Only moving
segments again needs a person: `tidewater replace-archive`.

**Tests:** `w11_nothing_moves_to_an_archive_whose_mount_is_missing_until_it_is_replaced`,
`w11_a_validator_that_starts_before_its_archive_is_mounted_works_and_hides_nothing` and the other `w11_` tests.

**Cost:** a new object and a new file; two small requests for each segment, and one every 2 s. A change of `archive.location` without
moving the objects now needs the command.

**The very first start** has nothing to compare with, and used to stamp the mount point. Now a folder is stamped only if it holds the *marker*, an empty file that the operator creates
on the mounted disk. Test: `w11_a_very_first_start_moves_nothing_under_a_mount_point`. It costs one more step in setting up, and `archive.needs_marker`, which test networks turn off.

We did not compare file systems instead. A mount point can lie on any disk, and in a container every volume looks mounted.
An operator who puts the marker under the mount point still gets the old behaviour: the validator says so once the mount hides its objects.

**Review.** We looked for the marker in every guide. The ceremony's lacked it. The rewritten test is as strict.
