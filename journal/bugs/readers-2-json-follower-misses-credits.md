# readers-2: `--json follow` missed credits after an early restart

**Found** by a test of readers from outside.

**How it showed.** A follower was killed on a quiet wallet, before it had printed anything. The next began at "now", and never showed the credit in between.

**Cause.** The first checkpoint was printed only as text for people.

**Fix.** It is printed like every other, with an empty statement.

**Test.** `a_follower_that_is_restarted_before_its_first_movement_misses_none`.

**Cost.** One more line of output.
