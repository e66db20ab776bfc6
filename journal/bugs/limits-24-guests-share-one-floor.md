# limits-24: two guests under a full log shared one floor, and hardly gained

**How it showed.** After an unrelated change to batches, seed 13910 of `guests_that_share_the_members_budgets_catch_up` failed. Two guests executed 27 blocks a second, about as many as the log grew.

**Cause.** A server whose own batches are late holds all backlogs to one floor. All floors together carry a full log once, and each guest needs all of it.

**Fix.** The floor is multiplied by the number of guests that are waiting, within the server's whole budget. The guests in that seed now catch up in 16 s, where they took 40 s or more.

**Test.** `d14_each_guest_gets_a_floor_of_its_own`, and that seed, unchanged, in `guests_that_share_the_members_budgets_catch_up`. fba5c9c9 removed the latter just before the fix, and gave no reason. It is back as it was.

**Cost.** While several guests catch up, live traffic has less of a full uplink.

## A crowd needed more than the whole budget

**How it showed.** Four newcomers to four members never caught up under a load of two thirds of the rate caps. The members' budgets held two copies of a full log, however many guests there were.

**Fix.** The budget is at least two rate caps for each guest that has asked in the last 10 s. One is what a member will push to that guest anyway, once it is seated. The other is for catching up, and is left out while the server's own batches are late.

**Test.** `a_crowd_of_newcomers_catches_up_under_a_heavy_load`, with one more seed. The crowd also caught up in 8 seeds of 8, in 3 of 3 at nearly the full caps, and in 3 of 3 with a member that withholds.
Seven newcomers to seven members were seated too, with limits shrunk 1,024 times. Shrunk 4,096 times they caught up, but the member that had authored the amendment sent nothing more for 40 s. Its cap was a tenth of the lowest that is allowed.

**Tried.** One cap for each guest that is waiting, and one more. That passed the test's seed, and failed the next that we tried: guests that have caught up are seldom waiting, but need as much.

**Cost.** Several guests can take more of a member's uplink and disk than before. With the default parameters and 100 members, nothing changes for a few guests.
