# The ledger: one thread, no database

The budget was one executor thread for 500,000 transfers a second, 4,000,000 wallets loaded in a
second or two, and no pause when a table grows.

All figures are from a 32-core machine that other jobs kept at a load average of 15 to 160, so
variants were run side by side and only their differences mean much. They come from

    cargo run --release -p tidewater-ledger --example throughput   # wallets drawn evenly: the worst case
    cargo run --release -p tidewater-replica --example restart

## Where a transfer's time goes

| step | ns |
|---|---|
| its id: SHA-256 of 436 bytes | 400 to 450 |
| applying it: two accounts and the seen ids | 430 to 490 |
| its leaf and its share of the tree | 260 to 300 |
| sorting its bucket, once that is sealed | 50 to 60 |

We had aimed at 1 µs in all, and got 1.2. The id is hashed on a thread of its own (see
[snapshots](snapshots-and-joining.md)). Inside a node, at 20,000 a second, that thread used 0.6 µs a
transfer and the executor 1.3. The slowest of 800 blocks of 7,500 transfers took 14 to 33 ms against
a mean of 9 to 12, so no resize shows.

## Finding accounts

Accounts are rows in pages, numbered as they are opened, under a hash index of 256 shards. A plain
hash map would save a cache miss, but has no order that validators share, and snapshots need one.

Applying is nearly all cache misses. Three ways, each against the next in the same minutes:

| way | apply, ns |
|---|---|
| look each transfer's accounts up as it comes | 1,245 to 1,300 |
| look up 64 transfers' accounts, then apply them (0e82a41) | 850 to 1,150 |
| for 64 transfers probe the index, then touch the rows, then apply as in the first way (2a2e822) | 750 to 870 |

The last won four pairs out of five, and is the simplest: warming has no result to keep right.

On real machines at the target, look-ups in that index were still 5% of a validator's CPU. The
guess was missing huge pages, but mimalloc had already put 96% of the memory in them. The index was
`hashbrown`, whose control bytes and values are two misses, the second behind a branch on the first.
Our own index (c440286) has the hash and the row number in one slot, in 70 lines:

| index, with mimalloc | apply, ns |
|---|---|
| `hashbrown` | 630 to 700 |
| one slot, and the seen ids warmed too | 430 to 490 |

Loading 4,000,000 wallets took 1.85 to 2.1 s, mostly because the index was
filled in random order. Filling it shard by shard (7318131) takes 0.4 to 0.7 s.

## The id index

The design named an LSM tree, at 1.6 µs a transfer. We did not build that. An id starts with its
deadline, so a second of deadlines is closed for good once block time has passed it. Such a bucket
can be sorted and written once, and never needs merging: 55 ns and 24 bytes a transfer. It also
runs unchanged in the simulator, where an LSM's threads and files could not.

Only 128 bits of an id are kept, which makes an entry 24 bytes and not 40. The ids are the largest
thing in memory after the accounts, and most of a snapshot.

A bucket without ids writes nothing, or a network that was down for a day would write 86,400 empty
runs. That made "no run" ambiguous, and "expired" must never rest on it. The record of the block
that sealed the bucket settles it (E10).

## One chain for three jobs

Clients need a balance at a height that f+1 validators all have, a snapshot needs the whole ledger
at one height, and a statement needs a wallet's transfers. All three are served by one field: an
account names its latest movement, and each movement names the one before.

So statements need no index, and are always on and not a setting. They cost 8 bytes an account, and
the whole execution record, links included, is 6.0 bytes a transfer (1.2% of the payload). Reading
is what is dear, because each entry's batch is hashed again for its receipt:

| read, with batches of 150 transfers | time |
|---|---|
| one old entry with its receipt | 0.4 to 0.6 ms |
| 200 entries of the busiest wallet | 3 to 4 ms |
| 200 entries of the thousandth busiest | 52 to 65 ms |

The price is that a statement can only be read newest first, and omits rejected transfers.

## The issuer holds what is not issued

The issuer's account starts with 2^64 − 1 less the opening balances. Minting and redeeming are then
ordinary movements, and no addition can overflow. Without that, a total for each currency would
have needed its own place in snapshots and in winding back.
