# epochs-38: lower rate caps freed planned memory while the ids from before still lived

**How it showed.** As a suspected sibling of [epochs-30](epochs-30-ready-for-a-trade.md), and then in a test of the plan. An amendment halved the rate caps of four validators, and at the handover `recent_transfers` fell from 4.3 GB to 2.5 GB.
That room went to queues, or to more accounts, although the old ids stay until their deadlines. So a validator could exceed its bound for a minute. Removing members did the same.

**Cause.** The plan counted the former limit on deadlines (G14), but only the new caps and members.

**Fix.** One rule replaces that for G14: the part is the largest that any epoch needs whose ids may still live. It is worked out from the handovers, so it holds through a restart, and through handovers that follow each other closely.
Readiness counts the same, so a second amendment cannot spend that room early either.

**Test.** `the_ids_from_higher_rate_caps_or_more_members_keep_their_room_until_their_deadlines`. The older tests of the plan changed only in their calls.

**Cost.** At a validator's least setting, such a trade takes two amendments, a deadline limit apart. Its queues get the freed room only at its next start or handover.

**Review.** It went by the clock, which is wrong for a replay: [epochs-40](epochs-40-a-replay-planned-by-the-clock.md).
