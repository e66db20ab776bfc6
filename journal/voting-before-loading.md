# Voting before loading

## The problem

On 100 hosts under the full load, a restarted validator of a2ceeff6 took 3.8 s to start, and one with 38 segments in its write log took 24 s. It counted as down for all that time. With [restarts in waves of ten](maintenance-on-hosts.md), 13 to 19% of the transfers got no receipt.

## Where a start's time went

`crates/replica/examples/restart.rs`: 4 million wallets, a minute of 150,000 transfers a second in batches of 120, a cold page cache, and four cores of a shared machine. Three runs each, in turn. The long log has 30 s of blocks that were not executed.

| before the first vote, ms | 6 segments: before | now | 37 segments: before | now |
|---|--:|--:|--:|--:|
| opening the write log | 188 to 290 | 73 to 86 | 876 to 945 | 72 to 114 |
| the headers of the unexecuted batches | 189 to 392 | in the next row | 2,000 to 3,000 | in the next row |
| the checkpoint, and the blocks after it | 430 to 515 | 54 to 151 | 421 to 524 | 178 to 230 |
| **in all** | **about 1,000** | **138 to 224** | **about 4,000** | **292 to 302** |

The "before" columns are today's thorough start, with the old reading of headers timed by itself at a busier moment. The time of the links' handshakes is in neither.

Our wrong guess was that the ledger took most of it. It takes 0.7 to 1 s of CPU, but on all cores. The largest part of a bad start was 39,800 small reads, one after another: segments are written past the page cache, so each header cost a trip to the disk.

After the first vote come the ledger (0.3 s, and 0.6 s of CPU), the blocks since the checkpoint (2.1 µs a transfer, so up to 1 s of CPU), and the first review.

## What changed, and what each gains

| change | gain by itself |
|---|---|
| A closed segment ends with the list of its records. SIGTERM closes the open one. | 0.15 s with 6 segments, and 0.8 s with 37. The log used to be read twice, since the first review reads it anyway |
| Headers come from the blocks that name them. The rest are read on several threads. | 0.2 s, and 2 to 3 s |
| The ledger loads while the validator votes. | 0.3 to 0.4 s on four idle cores, and more as cores get fewer or the ledger grows |
| A checkpoint's ids are unpacked in one pass. | the load's CPU time falls from 700-760 ms to 610-640 |
| A returner's first delays do not count (L12). | [below](#why-returners-took-no-transfers) |
| SIGTERM lifts the archiver's pace at once, and not after the drain. | not measured |

### Lists

| option | why or why not |
|---|---|
| step from header to header | about 1,100 dependent reads for each segment, which is no better than reading it all. Not built |
| an index file, written at SIGTERM | no help after a crash, and a stale one could outlive its segment. Not built |
| **a last record in the segment** | its checksum holds only at its place in that file. So a segment that was cut short, or never closed, has none, and is read in full |

It costs one more small write and sync for each 64 MiB. There is nothing to migrate: a segment of an earlier release has no list. a2ceeff6 still opens such a folder, and counts the lists as damaged places.

A start no longer finds damage inside a listed segment. Such a batch is in the same position as one that rots while the validator runs: a read refuses it, and the first review finds it before the validator calls itself whole. No rule for vouching is weaker. A list names only what had been synced, and each uncommitted batch's record is still checked as far as its header, which must match its digest. Earlier releases vouched on that same evidence.

### The ledger

Ordering needs the ledger's height, its rules and the last batch lifetime's blocks. All are in the checkpoint's small files. We considered an empty ledger that is filled in place, but one forgotten reader would then have answered "no such wallet". So the ledger is either whole or absent, and whoever asks for it waits. The client port opens after the load, as before.

The hard case is a load that fails after the validator has voted. It cannot go back to an older checkpoint, since its chain has begun at the newer one. So it stops its threads, and starts again thoroughly in the same process. To peers that is one more restart. Nothing that trims or removes runs before the load has succeeded, so the second attempt finds all that the first did.

## The simulator

It had assumed 3 s of CPU before the first vote. It now charges 0.25 s before the links are up, 1 s on all cores before the first execution, 1.3 µs for each transfer that is read back, and 0.35 s for the review. The stop's archiving is not modelled.

`needed-rolling`, 31 validators, 150,000 a second. One run for each seed, from 801 on:

| | thousands a second | p99, s | longest wait, s |
|---|---|---|---|
| 3 s before the first vote | 130, 126 | 10.2, 12.0 | 13.7 in the first |
| votes first, with the measured costs | 147, 140, 150, 151 | 4.0, 7.1, 5.2, 5.2 | 6.1, 13.0, 8.5, 7.3 |
| and D22 to D24 | 149, 144, 150, 149 | 3.0, 4.3, 2.7, 2.9 | 4.8, 6.9, 4.4, 5.0 |
| those, and every average begins at zero | 151, 149, 151, 148 | 2.6, 3.2, 3.1, 2.6 | 4.1, 5.7, 6.0, 4.5 |
| those, and a member's own average begins at the median | 151, 149, 150, 149 | 2.4, 2.7, 2.7, 2.1 | 3.8, 5.2, 4.9, 3.4 |
| from zero, and no delay in the first four pings | 150, 151, 152, 150 | 2.0, 2.1, 2.0, 1.9 | 3.2, 3.5, 3.2, 3.2 |
| **from the median, and no delay in the first four pings** | 150, 150, 150, 150 | 1.8, 1.8, 1.9, 1.9 | 3.8, 2.9, 2.7, 3.4 |

These trials changed the first start too, and the rule as shipped changes only a restart. `needed-returns` had a p99 of 1.9 and 2.0 s without the rule, and 2.3 and 1.8 s with it.

### Why returners took no transfers

We expected that most members would lag, and that clients would not find the f+1 that keep up. Neither happened. Returners had caught up within 4 to 10 s, and clients with a backlog asked every validator.

But up to 14 of 31 answered "behind", although about half of those had caught up. A returner's first delay, measured while it loaded and fetched, became its whole average. So it took itself for slow for 15 to 20 s. Its peers added a tenth of that delay to the average that they had, and did not. They kept its part of the window for it, and the other authors stood at their grants. The SDK is unchanged.

### Where it ends

With the rule as shipped:

| validators; CPU that each host loses; waves | thousands a second | p99, s | longest wait, s | longest stall, s |
|---|---|---|---|---|
| 31; 45%; down for 7 s, every 6 s | 150, 150, 149 | 3.2, 3.0, 3.0 | 4.7, 4.6, 4.6 | 0.6 |
| 100; 30%; down for 3 s, every 4 s | 149 | 1.7 | 3.5 | 0.2 |
| 31; 52%; down for 7 s, every 5 s | **130, 125** | **56, 54** | **some expire** | 1.7 |
| 100; 45%; down for 3 s, every 4 s | **137** | **9.5** | **28** | 0.4 |

In the last two the hosts could not carry the load even before the first restart. Among 100 they used 2.15 of their 2.2 cores, and the p99 was 5 s by then. Only 10 to 14 members were not ready at any time.

## On 100 hosts

One run of a58ccfec, which votes first but lacks the change to L12: 150,000 a second for 90 s, with waves of ten every 8 s. All 13,307,300 transfers of 99 banks were acked. The longest wait was 3.2 s, and no client had a gap of over 1.1 s.
The hundredth host's check ran out of time, so its bank is not counted. These were the quicker kind of host (Zen 5), on which an [earlier build](maintenance-on-hosts.md#the-first-runs-57083689) also met the limits. So this run does not show the gain. The validators' logs were not kept.

## Left open

- A stop archives what the archive lacks (A1), and the member is down meanwhile. That took about 1 s for a lone validator at 100,000 a second. It grows with the archiver's backlog and with the unsealed log.
- A segment that a crash has left open never gets a list, so each start reads it until it is trimmed.
- A handover that comes during the load waits for it.
- Peers dial a member that was down once a second, so a link may come up that much later. Dialling more often would cost every host CPU while a third is down.
- The load's profile is flat. It was not timed with more than 4 million accounts.

## What a test from outside found

About 420 starts, most of them interrupted, with damaged segments, lists and state, torn writes and the folders of three releases, broke no promise. Its ledgers were small.
**It found the simulator's start too kind.** A member that its peers must dial first voted after 0.21 to 0.91 s, since they back off to a second between tries, where the model has about 0.25 s. The model also overlaps loading with opening, and reads blocks that were set aside for free.
So `needed-rolling` is easier than it was with the assumed 3 s, and easier than real starts. Take the figures on hosts, and not its p99, until the model has that delay.
