# known-18: a refusal that waited for its poll took everybody's room

**Found by** the simulator's campaign at 52f5ae93: `sim --validators 4 --seeds 22010012 --handovers 100` had no receipt for 16 s.

**How it showed.** The handover had ended 12 s before, and ordering was well. The network was idle, and one transfer was left. Its client heard "busy" ten times in a row, eight of them from honest validators that had reported 19,800 bytes of room.
Meanwhile five governance entries that could no longer pass were being repeated, each every 1.5 s, as that transfer was.

**Cause.** A refusal that rests on the ledger waits until a poll confirms that the validator is current (C9). For that round trip it kept its room (D1), although it would hardly ever use it.
One such entry counted as 61,854 bytes, which is more than the room and the reserve together. So each closed the door to all clients. It costs nothing to send a transfer that will be refused, and enough small ones do the same.

We first guessed at the SDK's dispatcher, at a lowered limit on deadlines, and at room that leaked in the handover. Logging the queue at each sweep showed the cause.

**Fix.** Such a transfer counts against its own client's room only, and against admission's memory. If the poll shows that it may enter after all, it needs room again, or hears "busy".
Transfers that are unfit for the epoch wait for a poll too, and held no room.

**Tests.** `d1_a_refusal_that_waits_for_its_poll_keeps_only_its_own_client_out` and `d1_what_the_poll_clears_needs_room_again` failed before. On b1e7e849 with the fix, the seed's longest gap is 2.0 s.

**Cost.** Many clients together can have more signatures checked in vain than before, up to `queue_bytes` in each round trip.
