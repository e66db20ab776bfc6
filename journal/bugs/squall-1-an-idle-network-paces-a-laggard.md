# squall-1: an idle network paced a laggard

**Found** by a test of flow control on real processes.

**How it showed.** One of four missed 24 s of a heavy load behind a thin link. The link was mended, its syncs took 400 ms, and the load stopped altogether.
Its lag grew from 31 to 48 s, and it said `behind` for 36 and 34 s more. With two payments a second going on it took 5 s, and `a2ceeff6` took 13 s.

**Cause.** D22 puts the past off under a heavy load, which `Limits::is_busy` read from the controller's rate. That changes only when a batch commits, so that a stall does not lower it.
An idle network commits empty blocks, and so kept its last rate. The laggard's own fetches then made its disk wait, and that wait slowed the date that limits its fetches.

**It was wider for a while.** 1831b32c, which is for [swamped-1](swamped-1-old-pushes-before-fresh-ones.md), kept the past put off once that had begun, whatever the rate. ee0bf2ab took that rule out again.

**Fix.** The controller keeps a *load* beside its rate (D2). The two are equal while batches commit. Once blocks have been empty for two horizons and a clock skew, the load fades. A stall has no blocks, so it still does not count, and windows are sized by the rate as before.
We first let it fade after a period. An author that refuses a load for lack of receipts (D22) then took it again within 3 s.

**Test.** `d22_a_laggard_catches_up_once_the_heavy_load_has_ended` has lost its mark.

**Cost.** After an idle time, a heavy load counts as one only once it has been carried for a moment, as after a start.
