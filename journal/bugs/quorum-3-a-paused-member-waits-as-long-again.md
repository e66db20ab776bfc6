# quorum-3: a member that was paused waited as long again

**Found by** a test of the core from outside. It was new since 5a038357.

**How it showed.** After a pause of 28 s a validator voted at once, but fetched nothing for 23 s. With two such members and a third killed, no receipt came for 12 s.

**Cause.** The pushes that lay in its sockets looked as late as the pause was long. D12 added twice that lateness to the grace of each missing batch, and the due time was never judged again.

**Fix.** Two things, of which either mends this case. Lateness counts up to a horizon. And a want is judged again every 300 ms, so its grace ends when the lateness has gone or a later push has come.

**The same mistake elsewhere.** We read the other timers that a measurement sets. A guest's fetch timeout already caps the usual lateness at 5 s. Samples of a member's own delay, and round trips, are dropped beyond three intervals of pings.

**Test.** `d12_a_pause_does_not_make_a_validator_wait_as_long_again`. With real processes, the first receipt after the kill now came in 0.4 s.

**Cost.** A member whose link is behind by over a horizon fetches sooner, and may get a batch twice.
