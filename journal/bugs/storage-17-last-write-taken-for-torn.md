# storage-17: damage to the last synced write was dropped without a note

**Seen** by reading, and then in a test. Only a later write showed that an earlier one was synced, so a start took damage to the last for a tear.
If that write held a repair of old history, the note of the damage was gone already, and the validator called itself whole.

**Fix (W14).** An empty file, the *watermark*, names the end of the synced log. It is raised before a snapshot is published, before a note of damage is removed, and at a clean stop.

- A start never cuts the log below it. A log that ends below it has all history checked.
- A start that cuts anything notes the blocks above the newest snapshot. Nothing else can rest on those bytes, and the start executes those blocks again.
- A start notes every block, record and batch of the last segment whose body it has seen to be damaged. It used to wait for a reader.
- A gap in a segment that is being indexed now has all history checked. The old note covered the segment's lowest and highest block, and missed a repair of any other age.

**Not chosen.** A sealing record in the log shares the log's fate: one bad stretch, or a file that is cut short, takes both. A second sync after every write would double the wait for each signature.

Releases and the pruning of votes do not wait for the watermark. They rest on commits, which are final whether or not this disk keeps them.
A batch that the validator has signed for can still be damaged, like any record. It is fetched again when a block names it.

**Tests:** `w10_damage_to_the_last_synced_write_is_noted`, `w14_no_harm_to_the_end_of_the_log_hides_the_loss_of_a_repair` and the other `w14_` tests.

**Cost:** a new empty file, and one more sync of the folder for each snapshot and each finished check. A lost header in the newest segment, if a start meets it, costs a scrub of all history.

**Review.** We read each step of the watermark's move against a power cut and a full disk, and a copy whose watermark is newer than its log. Each ends in a check of too much, never of too little. The audit of such a copy was wrong (storage-25).
