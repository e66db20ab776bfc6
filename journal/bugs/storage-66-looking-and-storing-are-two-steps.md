# storage-66: looking at a name and storing under it are two steps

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

**Review.** It found [storage-69](storage-69-a-new-name-for-every-hundred-errors.md). By reading, nothing else goes wrong with a crash after any step, a 409 or 412 on a repeated put, a full archive, a wipe or a restore. No put has several parts, and nothing lists the archive, so `audit` never sees a spare object.
The tests of a restored folder and of two copies keep all their cases. One that had been marked was dropped, two denials by a store that cannot refuse a name, and is back.
Of the 16 tests that noticed `object-replaced`, only one said "one was replaced", and most failed because nothing moved. Now only that one counts.

## A folder whose mount comes and goes (mended)

**How it showed.** A mount was away for just two calls, and there for the stamp before, between and after them. A segment was left under the mount point, or a sound one was given up. The mount point could be stamped in the same way, and the catalog missed.

**Fix (W6, W9, W11).** These reads open the folder once, and then the object and the stamp relative to that handle. At the first use the marker takes the stamp's place. An open folder stays on its file system, so no timing can separate the two.
The handle is not kept, since it would be dead after a mount has been renewed.

**Test.** The four in `crates/archive/tests/mounts.rs` swap two real folders between calls. Each failed without the fix, which is the planted bug `read-without-a-witness`. It was not run with a real mount until its review.

**Cost.** Two more opens for each such read. We did not measure that. The archive's folder must now be readable, and not only searchable.

**Review.** Nothing was found. By reading, only `ENOENT` for the object, with the witness open, passes for "absent". Ten odd names of the folder work, behind a symbolic link too.
A real bind mount came and went 7,000 times while 519 segments moved: none was lost, and no handle leaked. That shows little, since none was lost without the fix either. The systemd unit was only read.
`object-replaced` is still caught, and the mark that came back differs from a passing test only in the store's lack of that call.

## What is left

Four tests are expected to fail. All need a store that lacks a call, or gives false answers.

**A store that cannot refuse a name** has only the look, and no order of plain puts and gets stops a put that is on its way. So the names must differ.
We tried a version of its own for each start. Copies and backups then no longer meet, but nothing can move before that version is noted, and no name can be guessed.
A full disk kept all of its 7 segments, where it drains to one. A folder that lost its file `versions` before the catalog was up to date lacked 640 blocks, where it lacks none. Both would strike sound stores too, so we undid it.
Names that depend on the bytes have the same two faults, and need a note for every segment (W5).

**A server that twice denies a segment,** and gives its stamp in between, has a rebuild of the index give that segment up. All history is then checked, and the object stays as it is.
Its answers are those of a server that has lost the segment, so all that we can do is wait with the verdict. We tried two ways, each also with an archive that had really lost 64 segments.

- To count a denial like an error ([storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md)). The test then passes, but the check of a real loss begins only after 100 rounds over all lost segments, and ten minutes more.
- To write no run until the check has ended, so that the next start asks again. The test still fails, since it has no restart.

In both, no run could leave and no catalog was written until the end of that check, which reads all history. After 400 more segments the data folder had 104 runs in place of 15, and a wiped validator was offered no archive.
So a real loss would fill the disk (W5), and that is likelier than such denials. We undid both.

**A server whose own mount is away** for just a put and its read-back keeps the copy under its mount point. No fix is possible. Until the local segment goes, it answers every request as a sound server would.
That holds for any further read too, however late, since its mount can be away for that one as well. It cannot be told from a sound server that loses the object just after our last read, and the loss is found in the same way (limits-11).

**Ended** by [a new design](../one-repair-loop.md). Damage after the last read is [an assumption](../../docs/spec/promises.md#what-all-of-them-assume).
