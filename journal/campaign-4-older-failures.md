# campaign-4: older failures on small machines

Open. [The register](../docs/bugs.md) has the commands. We ran only the first again, since the others need a large machine to themselves.

| failure | last seen | how it is marked |
|---|---|---|
| Sixteen processes on two vCPUs kept 80% of their capacity under overload, where we ask for 90%. Over 1% of the transfers got no answer. At bfe73e5 it was 23%, and 55% got none. | 25dc094, bfe73e5 | `overload` in `scripts/fault-campaign`, if the validators had two vCPUs |
| 300 validators with a quarter of a core each gave no receipt for 49 s after a leader died. | 39da417 | Not marked: it needs many hosts. The cause that we found is mended, and tested in the simulator. |
| Six runs with 100 processes collapsed, probably because the machine had become slow. | 489cae7 | At 25dc094 four held, and the other two are part of [campaign-1](campaign-1-a-hundred-starved-processes.md). |
| With 100 validators, `third-returns` had a p99 of 1.97, 2.05 and 2.01 s in three seeds, where we ask for 2 s. | before eaedd3b | Not marked: a seed takes 6 GB and eight minutes. |

**Cause.** For the overload, the easy load already fills both vCPUs, so nothing is left to work off a backlog. [limits-16 and limits-17](limits-16-overload.md) are its smallest cases.
Nobody has traced `third-returns`.

Liars on tight uplinks are [batches-6](batches-6-feigned-backlog.md). The misses of `leaders-stretch-patience` are a matter of elections, and are not covered here.
