# cashbox-6: a loss undid the note of an acknowledgement

**Found by** a test of the connector from outside. No release has had it.

**How it showed.** A loss spared an acknowledged credit, and undid the note. After a later restore of the machine, the webhook got that credit.

**Cause.** A note was made only once.

**Fix.** After each rewind, the feed notes its acknowledgements and its open absences again before it files.

**Test.** `an_acknowledgement_whose_note_a_loss_has_undone_is_noted_again`. The script now holds.

**Cost.** A note for each acknowledged stretch, after each loss.
