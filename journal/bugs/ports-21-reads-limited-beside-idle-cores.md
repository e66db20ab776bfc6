# ports-21: one busy checker was enough to limit all reads, however many cores were idle

The fix of [campaign-5](campaign-5-lookups-after-an-outage.md) caused it. We found it by reading.

**Cause.** Checks counted as late if at least one had waited or run for 100 ms without a break. On a large machine that is any steady load, and a stranger or a lying validator can bring it about with one core's worth of signatures.
Reads were then held to a quarter of what the process used, and refused calls paused their connections.

**Fix.** Checks are late only if there has been one for each core all that time. With one core, nothing changes.

**Test.** `checks_are_late_only_while_there_is_one_for_every_core`.

**Cost.** The limits begin only once that many checks have piled up. Whoever can really fill the cores, as liars can under too high a rate cap ([limits-18](limits-16-overload.md)), still holds reads to their quarter.
