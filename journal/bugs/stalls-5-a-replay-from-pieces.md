# stalls-5: payments wait for a replay from pieces (open)

**Found** by the simulator's campaign: coded seed 22001388 of four had no receipt for 10.6 s. It used to be excused as coding-1.

**Cause.** One member was down. The other three had the same file of state damaged, and then lost power. So all began at genesis, and had to gather their chunks from pieces and replay them.
That is far more than f faults, and the wait grows with history.

**What failed.** Splitting requests for state after 2 s in place of 4 s gave 10.8 s. Nobody has that page.

**Test.** The campaign's `coded-4` is marked. Any change of the protocol alters the seed's course, so no test pins it.
