# wild-3: a follower tried every other validator before its own again

**How it showed.** Its own validator was paused for 4 s, among 8 at 6,500 transfers a second. The feed's lag grew for 25 s more, since the others gave it a stranger's share. Among 100 that would be minutes.

**Cause.** Failover went round in turn, and had no way back.

**Options.** Giving the preferred validator every other turn costs 3 s each time while it is silent. It also gives it two votes in a round, and a third of the votes says that the log was undone.
Starting the round anew at each return passes all the dead members again.

**Fix.** While it reads from a substitute, the follower asks the preferred validator for its status in the background, and goes back once that has caught up. The line stays a permutation, with the substitute next.
A status can lie, so the time away doubles from 1 s to 64 s whenever leaving has delayed a record. Leaving an idle log delays none.

With the rate and the strangers' limit both at a tenth, the lag was 19 s and rising 34 s after the pause. Now it peaked at 4 s, and was gone within 4 s of the pause's end.

**Test.** `a_follower_comes_back_to_its_preferred_validator_after_each_failure`.

**Java and Python** had more of it than we thought. Whoever failed any call once, even with "busy", went to the back of the line for good, so payments and reads left the preferred validator too.
Both now come back in the same way (F17), and so does Python's follower of the log. Java has none: its follower of an account uses the line.
