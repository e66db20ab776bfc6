# A review of the checks that became weaker

This review was independent. One restored check found a bug at once: [seeds-3](bugs/seeds-3-whole-after-the-first-spoiled-file.md).

## Made strict again

| check | what it let through | now |
|---|---|---|
| known-44: the campaign's marks | Any finding with the same words, whatever its cause. | Those of ordering-27 and stalls-5 have gone, so wide and coded seeds have none. Those of ordering-6 and known-21 demand that liars won five draws in a row during the gap. |
| known-44: faults that do nothing | All, in wide and coded parts. | Every part fails if a kind of fault never took effect, with or without a mark. A drawn kind has 20 seeds for that. |
| known-45: ordering-6's test | A gap of 10 to 19 s, or over 100 s. Any other failure in the same four seeds. | Under 12 s, with that cause, and no other finding in any seed. ordering-12's test had no cap either, and now has the campaign's 4.5 s. |
| known-47: a coded deletion | A piece or a copy that was deleted and stored again within one task. | The store records whether each write was a deletion, and each deletion is judged. |
| known-48: damaged blocks of an ended epoch | No test had that fault. | `h5_damaged_blocks_of_an_ended_epoch_are_written_again` spoils the log, the chunks or both, at three stages. It passed at once. |
| known-50: leaders that drag for a while | Any regression that seed 0 does not meet. Its limits hold in 13 of seeds 0 to 15, which are those with one election. | That test is unchanged. Four more seeds have the same limits, and 2.5 s more for each election that a liar wins. |
| the drill | Any "whole" before its review had ended. | It also rebuilds before the harm, and whenever a member that has noticed a lack calls itself whole. Its first form gave every review 3 s, which nothing promises (known-4). |
| the quotas (00e3e7e8) | Every signer of a batch in a block that only its leader had seen. | Only that leader is excused. |
| the planted cut-off | A judge that was wrong by up to an hour. | The error is 1 ms beyond the second that the judge allows. The rule that nine in ten meet their cut-offs has a planted error too. |

## As strict, or rightly looser

| check | verdict |
|---|---|
| known-45: the tests of storage-85 and limits-54 | Their marks have gone, so P6's 10 s bind them. |
| known-47: `v4_a_slow_validator_skips…` | It demands ½ again. |
| known-47: the glut's ratio of peaks | Its fixed peak is what the old limit allowed that seed, and the ratio of means shows a leak sooner. Eight more seeds of the same test still judge the ratio of peaks. |
| known-47: "keeps a wrong time" | Looser only for a validator that hears no quorum, which T2 forbids to believe its clock. Blocks' dates are now judged after an outage too ([record-1](bugs/record-1-one-slow-clock-dates-payments-back.md)). |
| known-47: a handover's results root | The field was new, so nothing that was checked is lost. The simulator computes it from all blocks. On real processes, the independent check follows old receipts' paths to it. |
| known-47: no joins in the node's tests | A join ends by restarting a process, which that harness lacks. No assertion changed. Tests of joins set their own lead, and the lab's processes join. |
| known-48: version 1's messages | This build never votes in version 1, so it has no code for them to pin. `scripts/compatibility/upgrade-check` runs the real old program. |
| the late threads' seeds (08f866e5) | The same 16 seeds and scenarios must have no violation. A panic in any thread fails the scope. |

## A check that was wrong

`flood-100` failed in seed 22000000: the peak of memory in its second half was 2.7 times that in the first. Among 31 it was 2.2 times. Both peaks were 8,000 bytes, which is exactly one batch of a flooder, and 1.3% of the bound.
Such a batch is taken once a minute, when a ban ends, and is held only for its check. Memory was sampled once a second, so chance decided which half saw one.
It is now also sampled whenever a liar's batch goes to its check. The limit is the same.

## A later review

An independent review of these changes found five to be too loose. We made the edits that the review gave.

| check | what could pass | now |
|---|---|---|
| `flood-100`, with that sampling | A leak of up to 4,000 bytes, where 1,500 had failed. | A validator's own batches have the limit on growth by themselves too. A leak only in what it takes from others keeps the wider allowance. |
| Python's test of a saved handover | A file that was never synced, since the folder's syncs sufficed. | It demands both, in order. |
| the mark of `handovers-crashes` | A stall of everybody for just under 10 s. | At most 3.2 s. |
| the independent check's changes of keys | A change that its new key had also approved, which the ledger rejects. | It counts the approvers, and E17 says so. |
| its refusals as `no_hold` | One to a signer that has a wallet. | That is a finding. |

## Five seeds that failed at 922273b3

We built that commit, and all five failed again. Where we name a fix, we applied it alone, and compared the traces to see that the course was the same until it acted.

| seed | cause |
|---|---|
| `wide-10` 22000143 | [stalls-3](bugs/stalls-3-whole-before-the-archive-is-mended.md). The review found chunk 8 spoiled, and the member was whole 0.4 s later. It holds with that fix. |
| `wide-4` 22003375 | The check. Its validator 3 had moved to another machine, and a leaver is shut out. |
| `coded-4` 22000769, 22000800 | [seeds-2](bugs/seeds-2-a-refill-rests-beside-idle-peers.md), which was still there. Both hold with its fix. |
| `coded-5` 22000052 | [storage-85](bugs/storage-85-execution-waits-for-a-late-cutter.md). With late threads, execution moved only when a cut ended: 62 blocks in 24 s at one member. That is from the trace alone, since the fix would change the course. |
