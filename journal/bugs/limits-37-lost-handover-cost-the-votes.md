# limits-37: one damaged handover file made a validator forget its sound voting log

**How it showed.** Wide seed 40434, with four validators: the network stood still for good. One validator had lost its mark, and all had lost power. Another had a damaged byte in a handover's file,
and said `forgot`, because no peer knew the newest certificate that it had signed for. Its own voting log held that certificate.

**Cause.** Without the file it started in the epoch before, and dropped the voting records of any other epoch. A peer gave it the handover at once, but it then entered the epoch without records.

**Fix.** A start keeps the records of later epochs, and the validator gets them when it enters their epoch, as it would have at the start.

**Test.** `s7_a_lost_handover_file_costs_none_of_the_votes_of_its_epoch`.

**Cost.** None.

**Review.** We lost the file four times over, with votes in both epochs and restarts between: no record reached the wrong epoch, or was missing
(`h2_the_votes_of_two_epochs_never_mix_however_often_a_handover_file_is_lost`). The restored records are the ones that a start with the file would have had, and S6 and S7 still apply.
With the edit of the planted bug `old-voting-records-kept`, 5 of 40 seeds with handovers failed.
