# loss-1: the awaited member answers without its archive, so archived payments are undone

**Found by** an attempt from outside to break the fix of [known-2](known-2-order-of-starts-drops-archived-payments.md).

**How it showed.** Three members accepted a loss, and waited for the one with the furthest archive. That one started on a restored folder, or on an empty one before its archive was mounted. The network went on without 20 of 20 archived payments.

**Cause.** We had let a member that has forgotten answer with what its folder holds, to spare its operator the command. But only the command insists on the archive, and takes it up into a restored folder.

**Fix.** That answer is deleted. Only a pong counts for S11, and a member that has forgotten sends none.

**Test.** `losses::s11_a_member_that_has_forgotten_counts_only_once_it_has_taken_up_its_archive`.

**Cost.** Such a member must accept the loss too, or be left out.
