# limits-38: a validator without its archive said "whole", and answered "behind" for acked transfers

**How it showed.** In wide seeds, before their operators replaced lost archives. We took that step out again, and seed 47 of `--wide archive,turns,handovers` failed with four validators.

**Cause.** The validator had lost its archive, and a part of its local index. That part is rebuilt from the archived segments, so it stays a gap for as long as the archive is missing (W11).
The validator fetched all history from its peers, and then called itself whole. But a search for a range of keys, or for a record that is absent, cannot get past the gap.
So look-ups by id failed, and so did every receipt of an earlier epoch.

**Fix.** The fix of storage-18 (a32f49e) mends this too: a look-up finds its page by exact keys, and signatures that are out of reach are made again.
What is left of storage-18 also holds here: with little room on the disk, old receipts are not signed again.

**Test.** `w11_a_validator_that_is_whole_without_its_archive_answers_despite_a_gap_in_its_index`. Its first form, with the same faults and the same last check, failed at 9a68ad6.

**Cost.** None beyond that of storage-18.

**What we tried.** We first made such a validator not whole until its archive was replaced. That worked, but is needless once it can answer.
