# storage-42: an object that always gave an error was never repaired

**How it showed.** In the review that found [storage-41](storage-41-one-unreadable-copy.md), and then in a test. The archive answered, but gave an error for one segment, as a folder with a bad sector does.
The slow scrub waited at that block, no damage was noted, and nothing was fetched. The history counted as whole until `scrub.max_age_s` had passed.

**Cause.** Only an object that is absent, short or changed counted as lost. Any error counted as an outage.

**Fix.** A block counts as damaged once it has failed 100 times, each just after the archive's stamp could be read. That holds for the slow scrub and for the later samples.
The stamp is read first, because the archive's client fails every call for a while after a timeout. In an outage of the whole store the stamp fails too, so nothing is noted.

**Test.** `w10_an_object_that_the_archive_can_never_read_is_fetched_from_peers` and the four tests after it. The planted bugs are `waits-for-a-bad-object` and `outage-taken-for-damage`. It was not run with a real store.

**Cost.** A store that gives back its stamp but not an object, for over 100 s, makes the validator fetch what it cannot read of about 12,000 blocks, within the limit of W16. It is not whole meanwhile, and the slow scrub then goes on to the next such stretch.
A long rebuild of the index has the same effect. A sample waits about 7 minutes at such a block. A start's sample still passes over it.

**Review.** A store that gives back only its stamp for a while costs one round of fetching, within W16, and replaces no object. Afterwards the history is whole again: `w16_once_such_an_archive_has_recovered_history_is_whole_and_nothing_more_is_fetched`.
Four trial runs in which 5%, 50% and then 95% of reads failed at random ended with no damage noted and no object replaced.
Two other readers still waited for good: [storage-46](storage-46-a-rebuild-that-meets-a-bad-object.md) and [storage-47](storage-47-an-unreadable-name.md).

**Cold storage.** The review feared that a bucket which puts old objects in cold storage has all history fetched again in each round of the slow scrub. It is fetched once each time that it goes cold,
and later rounds read the copies: `w10_what_is_in_cold_storage_is_fetched_once_and_not_in_every_round`. If the copies go cold faster than a round takes, that does come to every round.
We count that as the repair at work, and not as a bug. A validator cannot serve what it cannot read, so its other choices are never to be whole, or to say so falsely. The storage page now forbids such a rule, like one that expires objects.

A second review agrees. The fetching stays within W16, and nothing is replaced. A rule that takes the stamp too looks like an outage of the store, and is forbidden by the same line.
