# limits-27: after an amendment, caches and queues kept their sizes, and guests were in no plan

**How it showed.** By reading. A validator was ready for any amendment that fits at the smallest sizes, but only dissemination's queues could shrink while it ran. Its worst case then passed `resources.memory_mib`.
Guests have the same links as members, and the plan counted none.

**Cause.** The caches, the links, admission and the table of client connections took their limits once, at the start.

**Fix.** Each of them can be resized. One place does that, `Parts::update_roster`, whenever the epoch or the guests change. The plan counts each guest as a lying peer, and always at least f + 2 ([limits-51](limits-51-liars-take-the-guests-places.md)).
Guests come before the sizes of queues. Those for which even the smallest sizes leave no room are not let in, and the log names the setting that they need. Newcomers come first, then new keys, then leavers.

**Tests.** `a_running_validator_keeps_its_bound_under_any_amendment_that_it_is_ready_for` has lost its mark. New are `guests_are_planned_for_and_only_those_that_fit_are_let_in`,
`a_running_validator_shrinks_to_its_setting_under_an_amendment_that_it_is_just_ready_for`, and one for each part: `a_connection_that_stays_is_held_to_the_smaller_queues_of_a_new_roster`,
`lower_limits_keep_new_transfers_out_and_drop_none_that_are_held` and `a_lower_limit_closes_the_connections_that_no_longer_fit`. The tests of the two caches also shrink them. None measures a real process at its worst.

**Cost.** The guests raise every bound. A handover can close client connections. What a queue already holds is not dropped, so it reaches a lower limit only as it drains.

**Review.** Real validators at the least setting, with a liar, a newcomer and a member that moves, showed limits-51. The setters were only read.
