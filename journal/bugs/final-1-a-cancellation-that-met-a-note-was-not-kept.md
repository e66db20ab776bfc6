# final-1: a cancellation that met another note was not kept against a loss

**Found by** a reading of the three outboxes side by side.

**How it showed.** A note with another memo had the key, so `cancel` said that nothing would ever be paid. After a loss of that note, the key was paid.

**Cause.** Rust decided what to keep by the note's memo, and not by what the caller was told.

**Fix.** The function that gives the answer also says whether it is a "no" (O3). A cancellation of a paid key is none, so that payment can be made again after a loss.

**Test.** "a note with another memo" in the table of `sdk/once.json`, and `a_late_settlement_and_a_cancellation_that_met_another_note_outlast_a_loss`.

**Cost.** None.
