# limits-51: liars' pending key changes could keep an honest member from moving

**How it showed.** Four validators ran at the least `resources.memory_mib`. An amendment with one newcomer was pending, and a liar submitted new keys that never connected.
An honest member then tried to move to a clean machine. No member let that machine in, so the change never took effect. With seven or more members, two liars were enough, without any amendment.

**Cause.** The fix of [limits-27](limits-27-sizes-fixed-at-the-start.md) kept out the guests that did not fit, and the smallest plan had room for two. A pending key change never lapses, and they are let in by the order of the governance keys.
Newcomers come before key changes, so liars could not hold up an amendment in this way. But an amendment that replaced three or more members could wait for memory, even without liars.

**Fix.** Every plan has room for f + 2 guests. Each member has at most one pending key change, so liars take at most f places. Liars alone can also no longer make a validator shrink its queues and close client connections.

**A design that lost.** Guests could take turns, at no cost in memory. But a guest that is cut off most of the time may never catch up with a busy log.

**Tests.** `h6_a_liars_key_change_keeps_no_member_from_moving_at_the_least_memory`, with real validators, and `h6_every_plan_has_room_for_a_newcomer_and_one_more_key_change_than_there_are_liars`.

**Cost.** The least setting rises by 109 MiB with 4 validators, and by 1,904 MiB with 100. Real use does not rise.
More guests than f + 2 still need [more memory](../../docs/sizing.md#memory), and the log says how much. So at the least setting, f liars and an amendment with two newcomers make a move wait until that amendment is over.

**Review.** That remainder is now a known issue, and `h6_the_least_memory_has_room_for_a_move_beside_a_liar_and_two_newcomers` is expected to fail. An amendment may bring any number of newcomers, so no fixed room is enough.
To let key changes in first would only let liars hold up amendments instead.

**The second fix.** Room for f + 2 still kept a member out beside two newcomers. A guest was dear because it could send the largest frame on every lane, although only its requests are heard.
The links now drop the rest as it comes, so among 100 validators a guest counts as 9 MiB in place of 34. Every plan has room for n + 1, and the least setting is lower than before.
