# epochs-26: a backup of files that held the mark hid the loss, although a rule could see it

**How it showed.** In the review of the argument in [epochs-1](epochs-1-old-quorum-forks.md), and then on a real node. Its folder and its mark were copied, it paid, and both were put back. It went on without the payment.
So it did with the ceremony's mark and an old folder, which is what an operator gets from a backup of the keys.

**Cause.** The argument says that restored validators hold the same bytes as ones that have lost power. That is true of a disk image. But most restores copy files, and a copy is another file, with another time of creation.

**Fix** is rule S10 in [ordering](../../docs/spec/ordering.md#safety). A mark records when its file was created, and counts as lost in any other. `cp` writes over a file that exists, and so keeps that time.
The validator therefore replaces the file at each start and in each epoch. The first mark of new keys must be moved, so it records nothing. It counts as lost beside a folder that has been used.

**Tests.** `s10_a_backup_that_holds_the_mark_too_does_not_hide_the_loss` and `s10_nor_does_the_mark_of_the_ceremony` on a real node, and three more `s10_*` of the file alone. The planted bug is `copied-mark-trusted`.
Three older tests of the file put old bytes back after a new start, or took its handle, and had to change. They check the same things.

**Cost.**

- The mark's format has changed. There are two more syncs at each start, and at the first signature of each epoch.
- A validator that is moved to another machine or file system has lost its mark (S8). If more than f are moved at once, or the network has one or two members, it takes `accept-loss`.
- The lab's twins are copies, so they now run `accept-loss` before they start. So does the test of the stored sample, which therefore no longer pins the mark's format.

**Rejected.** The inode's number changes at each mount on some file systems, and the time of the last change does with each `chown`. Either could make all validators forget after one power cut.

**What remains** is epochs-1: disk images, and the three restores that [ordering](../../docs/spec/ordering.md#safety) lists.

**Review.** It found [epochs-28](epochs-28-accept-loss-and-copied-marks.md) and [epochs-29](epochs-29-times-of-creation-that-change.md). Each of the three restores that S10 misses now has a test that is expected to fail.
The first is smaller: the file is also replaced at a stop and each minute, for two more syncs. By reading, we also saw that a write could count on a rename whose folder had failed to sync. It no longer does, but no test shows that.
A crash before the rename loses nothing, and founders who start without their marks can still bring them. Tests that need times of creation [use a stand-in](epochs-29-times-of-creation-that-change.md) where there are none.
