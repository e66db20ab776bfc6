# epochs-35: after a committee had tripled, every member with the history could move at once

**How it showed.** In the review of [epochs-11](epochs-11-moves-wait-for-refills.md). Four members admit nine, so f is 4. All four founders then call their validators stolen, as after a flaw that they share.
They all moved, and no member that was known to hold the history stayed. G13 says that a copy remains even then.

**Cause.** The rule let f such members move, and took it for granted that more than f are whole. The f+1 that G10 asks for may include newcomers, which lack the last blocks. The random mixes admit one member at a time, and never got there.

**Fix.** The last whole member stays, whatever it calls its validator.

**Test.** `g13_the_last_whole_member_stays_whatever_it_calls_its_validator`. The planted bug is `last-copy-called-stolen`.

**Cost.** If that member was truly robbed, it waits until one other is whole. By G10 an honest one lacked only the last blocks at the handover, so that is soon.

**Review.** Nothing found. The rule also holds if the founders leave one handover apart, and it does not hold up the rescue of a newcomer: `g13_the_last_whole_member_stays_if_the_others_left_one_by_one_and_holds_up_no_rescue`.
A change in place passes it by, but only a thief would call a move that, and a thief can destroy the copy anyway.
