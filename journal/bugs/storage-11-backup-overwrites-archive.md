# storage-11, limits-29: an older backup wrote over the archive of a newer one

**How it showed.** An older backup of a data folder was started with the same archive, and then the newer one. The newer folder had lost records, and noted no damage.

**The cause.** A folder and its backups share a salt, and so the names of their objects. The older one filled the same segment numbers with other bytes, and put them in place of the originals.

**The fix** is rule W13 in storage. A folder reads a name before it puts. If other bytes are there, it takes the next version of the name, and saves that
before the local file goes. The catalog carries the versions, so a wiped validator can take up the archive of a restored one.

The catalog had a sibling of the bug. A folder took any catalog with its salt for its own, and could bring back another backup's index for a run that it had lost. It now believes a listed run only
if both folders mean the same objects by all its segments.

**What I did not do.** A new salt for the restored folder would have meant sealing its local segments anew. Refusing to archive would have filled its disk.

**The tests** are `w13_backups_that_share_an_archive_replace_none_of_each_others_objects` and `w13_a_lost_run_is_not_replaced_by_that_of_another_backup`.

The case that first showed the bug passes too, with its control.

**The cost.** One more request for each object. A restored folder downloads each object whose name it finds taken, and the archive keeps both copies for good. The catalog and the `inherited` file have a new field.
Looking and putting are two requests, so two folders that run *at the same time* with one key and one archive can still collide. The operations guide forbids that for other reasons. [storage-66](storage-66-looking-and-storing-are-two-steps.md) has since ended that for stores that can refuse a name.
