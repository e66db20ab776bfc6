# epochs-40: a late replay was planned by the newest rate caps

**How it showed.** In the review of [epochs-38](epochs-38-ids-outlive-their-rate-cap.md), and then with real nodes. The rate caps were halved, and a validator started an hour later from a state before that.
It planned 2.5 GB for recent transfers, while the epoch that it replayed could need 4.3 GB.

**Cause.** The plan took ids for expired by the clock, but they expire by the time of the executed block.

**Fix.** The plan goes by that time.

**Test.** `a_start_long_after_the_rate_caps_were_lowered_has_room_for_the_ids_that_it_replays`.

**Cost.** A validator that is far behind, or wiped, plans for the largest epoch since its state, even if it then joins from a snapshot. Its queues are smaller until its next start or handover.
If its setting is too low for that epoch, it logs an error and runs with the smallest plan.

**Review.** Reading found no fault in this fix.
