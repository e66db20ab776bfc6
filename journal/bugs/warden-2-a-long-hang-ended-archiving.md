# warden-2: a hung mount ended archiving until a restart

**Found by** a test of the operator's tools from outside.

**How it showed.** The archive's mount hung for six minutes, and was replaced. The validator never used it again.

**Cause.** A call that hangs in the kernel cannot be ended. Each retry left a thread behind, and at the pool's limit of 512 all later calls queued for ever.

**Fix.** After eight unanswered calls in a row, calls fail at once, but for probes. Each rest between two probes is 1 s longer, so threads grow with the root of the time: 85 in an hour, and 420 in a day. Any answer, even a late one, ends this. The pool's limit is 2,048.

| option | why not |
|---|---|
| A new runtime after each timeout | At the 1.4 calls a second that were seen, it leaks 5,000 threads an hour. |
| No call while one hangs | A call on a mount that was taken away may never return, so the new mount would never be tried. |
| Watching `/proc/self/mountinfo` | Only Linux has it, and a link that is pointed elsewhere does not show there. |

A mount that answers some calls and hangs on others for good still uses the pool up, four times later than before.

**Tests.** `a_mount_that_replaces_a_hung_one_is_used_however_many_calls_have_failed`, `a_days_hang_takes_few_threads_and_is_probed_within_ten_minutes`.

**Cost.** A replaced mount is found up to 85 s late after a hang of an hour, and seven minutes late after a day.

**On real processes,** a hang of 762 s left each validator with about 95 threads in all, and every archive then caught up. The machine was shared.

**Still open.** After a restart in the hang, `/ready` says `refilling` until the first review's calls have timed out. That took 22 and 26 s, where it had taken 60 to 92. `a_restart_beside_a_hung_archive_is_not_called_refilling` shows it.
