# steps-1: a move took effect on an old declaration

**Found by** an attempt to break the fixes of turns and declarations.

**How it showed.** A member's new machine declared itself ready, and was killed while the change waited for `key_change_interval_ms`. Another operator was told "safe", and stopped. The handover then seated the dead machine, and two of four voted.

**Cause.** G16 covered only amendments.

**Fix.** G17: from version 6, a move's declaration counts for about 10 s. The new machine declares again just before the interval ends. Later would let a liar's change take every handover first.
We first meant to clear old declarations as G16 does. That would change state in a block without entries, which a replay of entries cannot follow.

**Tests.** `a_move_that_has_waited_for_its_turn_needs_a_new_declaration` has lost its mark, and `g17_neither_a_liar_nor_a_move_that_has_lapsed_keeps_another_move_out` is new. In the tests of G13, new machines now declare again while they wait.

**Cost.** A rule of execution changes within version 6, which is not released. Moves that wait no longer keep their order. Before version 6 a declaration still counts for ever, which is [turns-1](turns-1-old-declarations-before-version-6.md).
