# campaign-1: six fault runs with 100 processes failed, and one still does

Open. `handovers-liars` is marked as expected to fail in `scripts/fault-campaign`.

**How it showed.** `NETWORK= scripts/fault-campaign FOLDER 100 8000 NAME` at eaedd3b, once each, on an EPYC with 32 vCPUs. The host took up to 13 of them away at times.

| run | acked | longest gap | for one client | verdict | at 25dc094 |
|---|--:|--:|--:|---|---|
| `flood-within-cap` | 99.8% | 1.1 s | 11.1 s | too few acked | one client waited 12.6 s |
| `leaders-equivocate` | 65% | at least 11 s | | none: [the lab ran out of files](campaign-2-relay-out-of-open-files.md) | one client waited 13.7 s |
| `replay` | 16% | 6.9 s | 41 s | too few acked | 80% acked |
| `read-history` | 10% | 35.8 s | 38 s | broke P6 | 19% acked |
| `rotate-keys` | 62% | 4.6 s | 29 s | too few acked | 58% acked |
| `handovers-liars` | 24% | one receipt in 17 s | | ended with a key change stuck | not run |

**Cause.** Known in part. The run without faults leaves only 4 of the 32 vCPUs to spare, and when CPU is short, more is attempted as less gets done.

**What has changed since.** The simulator imitates these runs. There `flood-within-cap` holds since [batches-5](batches-5-tiny-batches.md), and `rotate-keys` since
[batches-7](batches-7-one-handover-after-another.md). `replay` [still fails](limits-16-overload.md). The likely cause for `read-history` was [ports-9](ports-9-liars-read-history.md), which is mended. Nobody has traced `handovers-liars`.

**At ba7a1b5** we [repeated the six](../results/faults/100-validators.md#after-the-fixes-at-ba7a1b5), once each. Five held, and have lost their marks. `replay` acked 99.94%, where 99.9% is needed.
`handovers-liars` now ends, with every transfer acked, but one client waited 12.3 s. Its mark has that reason in place of the stuck key change.

**What that does not show.** One run is no rate. And this machine was a Xeon with IFMA, from which the host took next to nothing. On an EPYC the five may still fail.
Only `rotate-keys` has a control: on this machine eaedd3b acked 81%. The control of `read-history` filled the machine's memory, and we ended it.

**The smallest cases** that `scripts/test` can show are those of limits-16, limits-17 and limits-18.
