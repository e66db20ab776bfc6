# limits-20: a network whose checks and syncs took over 2 s stalled

**How it showed.** By reading. A script with 6 s added to every check and sync then made no block final, and nor did one with links of 4 s.

**Cause.** No sample counted for more than 1.5 s, no wait could pass twelve times its base, and a round trip of over 3 s was not measured at all.

**Fix.** Measured waits have no cap. A sample counts for at most 1.5 s plus twice the average, so one pause still cannot throw them far. They must shrink when the machine recovers,
even if nothing is there to sign, so a validator with a slow disk writes its last voting record again after 2 s without a sync. While no quorum answers pings in time, each failed round adds half a wait, without a cap.

**Tests.** `l4_machines_on_which_every_check_and_sync_takes_6_s_do_not_stop` and `l5_links_too_slow_to_be_measured_do_not_stop_the_network_or_slow_it_afterwards` failed before.
`p6_their_waits_shrink_once_they_are_well` and `p6_the_waits_of_slow_disks_shrink_even_if_there_is_nothing_to_sign` guard the new risk.

**Cost.** One more record every 2 s on a disk whose syncs take over 750 ms.

**What is left.** Waits follow a validator's own machine. If only one is that slow, the others wait 2.25 s for it and no longer, so it counts among the f that are down.
