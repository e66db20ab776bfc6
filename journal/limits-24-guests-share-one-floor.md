# limits-24: two guests under a full log shared one floor, and hardly gained

**How it showed.** After an unrelated change to batches, seed 13910 of `guests_that_share_the_members_budgets_catch_up` failed. Two guests executed 27 blocks a second, about as many as the log grew.

**Cause.** A server whose own batches are late holds all backlogs to one floor. All floors together carry a full log once, and each guest needs all of it.

**Fix.** The floor is multiplied by the number of guests that are waiting, within the server's whole budget. The guests in that seed now catch up in 16 s, where they took 40 s or more.

**Test.** `d14_each_guest_gets_a_floor_of_its_own`, and that seed, unchanged.

**Cost.** While several guests catch up, live traffic has less of a full uplink.
