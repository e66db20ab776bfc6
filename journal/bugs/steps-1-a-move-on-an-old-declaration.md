# steps-1: a move takes effect on an old declaration

**Found** by a tester who tried to break the fixes of turns and declarations. It is open.

**How it shows.** A member's new machine declares itself ready, and is killed while the change waits for `key_change_interval_ms`. Another operator is told "safe", and stops. The handover then seats the dead machine, and two of four vote. b1e7e849 does the same.

**Cause.** G16 covers only amendments, and a turn ignores pending moves.

**Not tried yet.** Let a move's declaration lapse in version 6, and count no member with a ready move as staying.

**Test.** `a_move_that_has_waited_for_its_turn_needs_a_new_declaration` is marked.
