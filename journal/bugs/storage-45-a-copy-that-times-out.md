# storage-45: a copy of a run that always timed out still stopped all archiving of the index

**How it showed.** In the review of [storage-41](storage-41-one-unreadable-copy.md), and then in a test.

**Cause.** That fix read the stamp just after the failure. But after a timeout the archive's client fails every call for 8 s, so it always looked like an outage.

**Fix.** The stamp that the step has read at its start is enough. The copy is passed over, and the step ends if the stamp then fails.

**Test.** `w5_nor_does_a_copy_whose_every_read_times_out`.

**Cost.** An outage that begins within such a step leaves one spare object.

**Review.** A store that gives back only its stamp gets no new object meanwhile, and the catalog can be taken up afterwards. See the tests of [storage-47](storage-47-an-unreadable-name.md).
