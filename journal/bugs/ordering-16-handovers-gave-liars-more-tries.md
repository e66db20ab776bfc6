# ordering-16: each handover made validators forget the leaders that they had deposed

**How it showed.** By reading, and then in the simulator. After four leaders had been deposed, the next should have stayed for a day. One member changed its keys, and the lead went round again.

**Cause.** The count of deposed leaders began afresh in each epoch. A lying member can force a handover every 10 minutes, so liars had about 700 tries a day at [breaking P6](ordering-6-odds.md), where we claimed six.

**Fix.** The times at which leaders were deposed are carried over to the next epoch.

**Test.** `l3_a_handover_does_not_make_validators_forget_the_leaders_that_they_deposed` failed before.

**Cost.** After a bad day, a handover no longer moves the lead to a validator that is well placed.

**What is left.** See [ordering-18](ordering-18-each-handover-was-a-draw.md).

**Review.** We went on to the election that begins each epoch, and found ordering-18 and ordering-19.
