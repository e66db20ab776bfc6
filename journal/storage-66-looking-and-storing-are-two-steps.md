# storage-66: looking at a name and storing under it are two steps (mended in part)

**How it showed.** In the review of [storage-65](storage-65-a-copy-under-the-mount-point.md), and then in two tests.

- A folder found a name free, and its put was late or had to be repeated. A copy of that folder ran at the same time, and stored its own segment there meanwhile. That was then replaced.
- A store twice denied an object that it had, and gave its stamp in between. A restored folder replaced the object.

**Cause.** A put replaced whatever had its name, and a repeated put did not even look again.

**Fix (W13).** The put of a segment or run only creates: `If-None-Match: *` in a bucket, a hard link in a folder. Every try looks first.

- A name that is taken by the same bytes is no error, since an earlier try may have succeeded. That try may have failed to sync the name, so a folder is synced again.
- An object that read back changed is left, and the next version is used. We do not replace it under a condition: a folder has no such call, and other bytes do not tell a spoiled put from another folder's object.
  A store that spoils everything would then use up a name at every try. So a `.trial` object, which may be replaced, must come back unchanged first.
- A store that says that it has no such put gets a plain one, with a warning. To refuse it would fill the disk of a validator whose archive is sound, to guard against what the operations guide forbids.
  An error that may pass, such as status 500 or 403, never leads to a plain put.

**Test.** The two tests have lost their marks: `w13_nor_do_two_copies_of_a_folder_that_run_at_once_replace_each_others_objects` and `w13_nor_does_a_store_that_denies_the_object_twice_and_gives_its_stamp`.
`w13_nor_does_a_put_that_is_late` is new, with the planted bug `late-put-replaces`. Two more cover a repeated put and a store that spoils objects.
`w13_a_name_that_is_taken_is_refused` runs with a real folder and with `s3s-fs`, and `w13_only_a_server_that_knows_no_conditions_gets_a_plain_put` with a server that answers six errors.
It was not run with Amazon S3, and a file system without hard links was only imitated, by making that call fail.

**Cost.** No more requests as a rule. A repeated put looks again. A put that was spoiled leaves two objects that nothing needs. A server that refuses the condition with an error other than 501 takes no segments until `AWS_CONDITIONAL_PUT=disabled` is set.

**What is left** has three tests that are expected to fail.

- A store that cannot refuse a name has only the look. No order of plain puts and gets stops a put that is already on its way.
  Names that depend on the bytes would, but then the name of every segment must be noted, and the data folder would grow with the ledger (W5).
- A store twice denies an object and gives its stamp in between, so a rebuild of the index gives the segment up. All history is then checked, and the object stays as it is.
- A mount is away for just a put and its read-back, and there for the stamp in between. The copy then lies under the mount point. That loss is found like any other (limits-11).

More looks only move the limit of those two: a store that answers every call as a sound one would cannot be told from it. Peers supply what is lacking.
