# stepping-1: a slow member turned its clients away under a light load

**How it showed.** After credit moved to the commit, seed 86 of the 256 with a leader that splits votes failed: "v1 served 11 of its last 56 transfers", where over a fifth is demanded.
[Seed 31000010](../withholders-and-readers.md) of the wide seeds failed in the same way, with 8 of 58.

**Cause.** The refusals came from stepping back (D21). A slow member refused while it had any transfer under way, however light the load. We did not trace why v1 counts as slow in seed 86.
The label had become stickier, which may be why the seed passed before.

**Fix.** It turns clients away only under a heavy load, by the same measure as it puts execution off (D22). Below that, its clients cost the quorum nothing.

**Tests.** Seed 86 is among the 256 again, and `a_member_that_steps_back_still_serves_a_fifth_of_its_clients` has seed 31000010. The check is unchanged. The script of D21 now runs under both loads.

**What stays.** Under a heavy load, a member that puts execution off turns all clients away, since it could give them no receipt in time. On real processes, a bank that could reach only that member [got nothing through](../breaking-the-lagging-member.md).
SDKs that can reach another validator lose only a trip.
It stays open, and `a_bank_that_reaches_only_a_member_that_lags_is_served` is marked. Since [a lag has no bound](../the-past-on-spare-time.md), that can last as long as the heavy load does. To serve such a bank, the member would have to pass on receipts that it has not computed.
The other half is mended by the same design: if liars sign no results while too many lag, authors take no more load after two horizons, and the laggards catch up.

**Why no small fix works.** We read the code again, and built nothing. Three rules refuse such a bank: D21, a lag of over 3 s (C5), and being slower than most. Lifting all three would get its transfers paid, but with no answer, since a receipt needs the member's own execution.
That is worse than an open refusal. The member must ask a peer for the receipt and verify it as a client would, which takes a new message between validators.
