# strain-1: restored folders never took up archives that were ahead only in their votes

**Found by** a test from outside, under load.

**How it showed.** Four validators stopped cleanly, and three got older data folders. They caught up from the fourth, and then said `forgot` without end. It took a stop between a certificate and its commit: about one stop in ten.

**Cause.** The validator compared only seals and committed heights with its archive. The ending had the same height, and the certificate that the mark needed was among its votes.

**Fix (A3).** [A trial of the rebuild](../taking-up-at-any-time.md) decides, so anything counts that a rebuild would take.

**Test.** `a3_a_restored_folder_takes_up_an_archive_that_is_ahead_only_in_its_votes`.

**Cost.** Such a network waits about 21 s.
