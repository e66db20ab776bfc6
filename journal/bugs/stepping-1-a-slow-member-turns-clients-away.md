# stepping-1: a slow member turns its clients away under a light load

**How it showed.** After credit moved to the commit, seed 86 of the 256 with a leader that splits votes failed: "v1 served 11 of its last 56 transfers", where over a fifth is demanded.
[Seed 31000010](../withholders-and-readers.md) of the wide seeds fails in the same way. On real processes, a bank that could reach only a lagging member [got nothing through](../breaking-the-lagging-member.md) under a heavy load.

**Cause.** A probe showed that the refusals come from stepping back (D21). A slow member refuses while it has any transfer under way, however light the load. We did not trace why v1 counts as slow in that seed.
The label has become stickier, which may be why the seed passed before. SDKs that can reach another validator lose only a trip.

**To try.** Turn clients away only under load, as execution is put off only then (D22). That changes the course of every starved run, so it needs a campaign.

**Test.** `a_member_that_steps_back_still_serves_a_fifth_of_its_clients` has that seed, marked, with the check unchanged. The other 255 run as before.
