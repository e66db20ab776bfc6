# squall-1: an idle network paces a laggard

**Open.** A test of flow control on real processes found it.

**How it showed.** One of four missed 24 s of a heavy load behind a thin link. The link was mended, its syncs took 400 ms, and the load stopped altogether.
Its lag grew from 31 to 48 s, and it said `behind` for 36 and 34 s more. With two payments a second going on it took 5 s, and `a2ceeff6` took 13 s.

**Cause.** D22 puts the past off under a heavy load, which `Limits::is_busy` reads from the controller's rate. `Controller::on_committed` changes that rate only when a batch commits, so that a stall does not lower it.
An idle network commits empty blocks, and so keeps its last rate. The laggard's own fetches then make its disk wait, and that wait slows the date that limits its fetches.
In a script with syncs of 2 s, a light load ended the pacing in 4 s and the lag in 7 s. With no load, the member still gave way after 20 s, and its lag had grown from 14 to 27 s.

**It was wider for a while.** 1831b32c, which is for [swamped-1](swamped-1-old-pushes-before-fresh-ones.md), kept the past put off once that had begun, whatever the rate.
The script's lag after 20 s of a light load then went from 1.4 to 29 s. ee0bf2ab took that rule out again.

**Proposed fix, not tried.** Let the rate that `is_busy` reads decay with each block that commits without a batch. A stall has no blocks, so it would still not count. The rate that sizes windows should stay as it is.
That changes the course of simulated seeds, and there was no time to run them again.

**Test.** `d22_a_laggard_catches_up_once_the_heavy_load_has_ended`, in dissemination's scripts, is marked. Its case of a light load is not, and must hold.
