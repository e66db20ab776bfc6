# steps-2: a validator whose disk had long been full got no turn

**Found by** an attempt to break the fixes of turns, in one run.

**How it showed.** After six minutes with a full disk, `/safe-to-stop` said that no votes came from three healthy members. The fix of operator-1 had brought this in.

**Cause.** Peers' votes were noted only while there was room for more commits.

**Fix.** They are noted first.

**Test.** `c11_without_room_for_commits_it_still_sees_who_votes`.

**Cost.** None.
