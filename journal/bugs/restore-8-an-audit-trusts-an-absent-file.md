# restore-8: `audit --handovers` checked nothing if the file was absent

**How it showed.** A test of the operator's recovery steps from outside found it. With a mistyped name, an archive without the trusted handover was called sound.

**Cause.** An absent or empty file is an empty chain, as it must be for a client that has seen no handover yet.

**Fix.** An audit refuses such a file. `verify` and `receipt verify` still take it: naming an absent file is how they are told to go by genesis and the proof's own handovers, and no client writes one in the first epoch.

**Tests.** The end of `a6_clean_stops_leave_archives_that_rebuild_whatever_those_had_lost`.

**Cost.** In the first epoch, an audit must leave the option out.
