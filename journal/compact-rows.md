# Compact rows, and an executor that did not get faster

## The problem

An account took 85 bytes, and the memory plan set aside 296 for each that could ever exist. A billion would have needed a setting of 280 GiB. The goal was 50 for both.
The row also had to mend [clients-89](bugs/clients-89-credits-stall-an-outbox.md), which asks for a count and a chain of debits.

## The row

It has 42 bytes: 20 of the wallet's hash, 1 of currency, 8 of balance, 6 for the latest movement, 3 for each of two counts, and 1 of marks. Two bits of that are free, for holds and policies.
[The review](review-of-state.md) then moved a byte from the counts to the currency, so an account is now busy from its 2^20th movement.

### Debits

Only the last of these was built. The others lost on paper.

| design | row | why not |
|---|--:|---|
| both counts and the latest debit in full | 53 | 59 with the index |
| no count of debits, and f+1 validators sign each page of them | 47 | still over 50, and 34 validators read every debit |
| a chain only for wallets that have used an outbox | 41 | the first reading still meets the flood, and it would miss a debit that made no claim |
| the low bits of the counts, and 12 more bytes for *busy* accounts | 42 | |

An account is busy from its 63rd credit in a row, or its 2^24th movement. Until then the way to its latest debit is short, so nothing need store it.
Busy accounts take 20 to 40 bytes more, which the memory plan does not count. A limit on them would have brought the halt back for whoever came too late.

### The index

A bucket is a cache line with twelve row numbers and a byte of each hash. It grows by a quarter at 85% full, so it takes 6.3 to 7.9 bytes a row.
An index that is sized once would cost memory for unused room. Shards that double waste half, and a large one pauses. Here homes keep the order of the hashes,
so four buckets move to the larger index with each new row, and the smaller one is freed behind them.

A validator of the lab peaked at 1,046 to 1,056 MB with 4 million accounts, and at 5,543 to 5,565 MB with 100 million. That is **47 bytes an account**.

### Room

Settings were 208 of the 296 bytes, since any wallet may have them. So they got a limit of their own, `max_settings`. It costs a new way to fail: in a full room, a wallet's first change
and an account's first freeze are rejected. Networks that do not state it have no limit, as before. `max_new_accounts` is still one number for all currencies.

### Huge pages

We had forgotten that a validator [turned them off](huge-pages.md) once it had started. The index would have lost them at its first growth. Now the allocator never asks for any,
and they stay allowed where the kernel gives them only on request.

## Ageing

Eight credits to a transfer would still take 10 GB of history for 100 million accounts. So with `--aged`, each of the lab's validators opens the accounts by itself before the first block, which ends a cut.
Opening 96 million takes 8 to 12 s on four cores. Their ids follow from their numbers, so the checker keeps no list. They only receive, their statements begin empty, and no audit can pass.

## The executor: a miss

The goal was a backlog at 2 million transfers a second. Four changes went in. On four vCPUs of a quiet EPYC, a697ce8b and 6f3d6fc1 in turn:

| | a697ce8b | 6f3d6fc1 |
|---|---|---|
| `backlog` example, thousands a second | 536 / 549 / 616 | 655 / 522 / 611 |
| of that, ns a transfer in the executor, locks included | 865 / 933 / 965 | 734 / 959 / 906 |
| ns waiting for the cutter | 947 / 872 / 618 | 649 / 807 / 609 |
| `throughput` example: ns to apply, 4 million accounts | 527 / 378 / 408 | 431 / 596 / 462 |
| the same with 100 million | | 563 / 792 / 625 |
| ns to make an instruction, which now hashes two wallets | 354 / 355 / 357 | 526 / 582 / 551 |

**Nothing is outside the old range but the cost of hashing wallets.** The new ledger counts debits and writes a checkpoint at every cut in about the same time. The old examples also had their whole heap in huge pages,
which the old validator had not. We did not measure how much that flatters them.

What each change gains by itself was measured only on a machine with twice as many threads as cores, so these are shares of a profile, in ns a transfer:

| change | before | after |
|---|--:|--:|
| trees and records on a second thread, in blocks of 2,000 or more | | 325 leave the executor |
| a group's ids claimed together, with one walk of the B-tree | about 85 | 68 |
| prefetching six transfers ahead, in place of touching 64 at once | 112 waiting and 67 working | 141 for both |
| a checkpoint winds 128 rows back side by side | 730, of the cutter's 1,890 | not measured alone |

We guessed that prefetches would hide the misses. The profile stalls on the prefetch instruction itself, which points to misses in the page tables of a virtual machine.

**The limit is the cutter.** One thread reads each batch back, hashes it, writes the chunk and then the checkpoint: 1.1 to 1.3 µs a transfer in the lab's runs, or under 0.9 million a second.
Next, give the chunk and the checkpoint a thread each, and keep the ids and the undo logs in reused huge pages.

## p99 with 100 million accounts: not shown

One validator on four vCPUs at 150,000 a second, in `/dev/shm`, with a million wallets and `--aged`. Every outcome was checked, and right. But checking signatures filled its cores at both sizes, so these waits are queues:

| accounts | p99, s | executor, µs a transfer | cutter |
|---|---|---|---|
| 4 million | 4.4 / 2.2 / 3.5 | 1.0 / 0.8 / 0.9 | 1.2 / 1.2 / 1.3 |
| 100 million | 1.4 / 2.3 / 1.8 | 0.9 / 1.0 / 1.0 | 1.2 / 1.2 / 1.1 |

The cost of a transfer hardly grows with the accounts. The ratio of the p99s needs a run with cores to spare.
