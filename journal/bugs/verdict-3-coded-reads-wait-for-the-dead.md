# verdict-3: coded reads waited 8 s for members that had died

**Found by** `scripts/campaigns/independent-check --coded`, [once](known-46-the-second-checker.md#what-failed).

**How it showed.** From 5 s after two of seven members were killed, two others answered `behind` for 4 s. Twenty plain repeats showed nothing. It came in 2 of 2 once most peers had been paused shortly before.

**Cause.** An answer was late after twice the members' median delay of the last minute, up to 8 s. A read gives up after 4 s. So after a slow spell, such as a refill on busy cores, it gave up before anybody else was asked.

**Fix (W19).** Only repair's requests get the longer time. Any other is late after 1 s at most.

**Test.** `w19_a_slow_refill_does_not_make_a_client_wait_longer_for_members_that_have_died`.

**Cost.** While all members take over 1 s, a reader asks more of them than it needs.
