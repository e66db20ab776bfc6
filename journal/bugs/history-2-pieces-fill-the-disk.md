# history-2: a vote to code history filled the data disk through its reserve

**How it showed.** A test of storage and coded history from outside found it. With the archive beside the data folder and 430 MB free, every disk was full 12 s after the vote. Payments stopped, and a restart did not help.

**Cause.** Nothing that wrote to the archive looked at the free space. A step frees nothing until a quorum has all of it.

**Fix.** Every put goes through `Archive::put`, which refuses a part unless the data disk or the archive's disk has room for it beyond the reserve. If the two are one disk, both say no. So nothing has to detect a shared disk, which device numbers cannot do on ZFS or Btrfs. Pieces must leave a second reserve free, and the coder begins a step only if all of its pieces fit. The vote itself is not refused: coding waits for room, and says so in the log.

**Tests.** `w4_an_archive_on_the_data_disk_leaves_its_reserve_and_begins_no_step_that_does_not_fit`.

**Cost.** One `statvfs` for each part. On a shared disk that is full, a stop cannot write its ending, and exits with 1. If two separate disks are both nearly full, the archive leaves its last 256 MiB unused.
