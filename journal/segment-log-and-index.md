# One log, and an index of our own

**The problem.** At the target a validator stores 75 MB/s, about 1,000 batches a second, for good.
Peers ask for any of them by digest, clients for blocks by height and for ids by deadline. A map of
digests in memory would gain some 5 GB a day, and a restart cannot read 6.5 TB. The simulator must
run the same code, under a disk that it controls and with no threads.

## The index

| option | why not, or why |
|---|---|
| fjall or RocksDB beside the log | They bring their own files, threads and recovery, so the simulator would test a stand-in. Not built. |
| a table of heights, plus batch ids that start with their expiry | No merging, but two mechanisms. And a repaired or back-filled record arrives out of time order, so its bucket would need a chain of additions. Not built. |
| a list of key ranges for each segment | Grows by 100,000 segments a day, and one repair makes a segment's range useless. Not built. |
| **sorted runs, one for each segment, merged four at a time** | One mechanism for every kind of key, in any order. It only indexes records, some 2,400 entries a second, so it can be plain: no filters and no cache of its own. |

Runs are named by the segments that they cover, and only aligned fours are merged. That removed the
manifest, and with it the usual crash cases: recovery is "scan whatever no run covers", and so is
the repair of a damaged run.

Transfer ids, 150,000 a second, do not go through the index one by one. The ledger hands over a
whole sorted bucket, which becomes pages of 512 in the log; only the pages are indexed.

## Direct or buffered writes

DESIGN's measurements saw buffered appends stall for 1.6 s. We ran
`cargo run --release -p tidewater-storage --example append_latency -- /tmp 75 10` four times for
each variant, interleaved, on ext4 on a virtual disk, while compilers were busy on the same machine.

| variant | batch p50, ms | batch p99, ms | system CPU, s in 10 s |
|---|---|---|---|
| buffered | 0.6, 1.0, 0.6, 0.6 | 1.0, 20.4, 13.9, 9.2 | 1.9, 2.5, 1.7, 1.9 |
| **direct** | 0.5, 0.5, 5.8, 0.5 | 0.8, 8.0, 13.8, 7.5 | 1.2, 1.2, 0.7, 1.2 |
| direct, space allocated ahead | 0.4, 5.7, 0.5, 0.5 | 0.7, 14.7, 10.1, 0.8 | 1.0, 0.8, 1.0, 1.2 |

We did not see the stall in runs this short, and the latencies differ by less than the noise. (An
earlier direct run, during heavier builds, had a p99 of 123 ms.) Direct writes won on CPU, about 0.07
of a core. Allocating ahead showed no clear gain and would make a full disk harder to reason about,
so it is out. The price of direct writes is up to 4 KiB of padding for each sync.

On tmpfs, where they would only add a copy, they are not used: 250 MB/s ran with a p99 of 0.33 ms.
A restart after 750 MB took 43 to 80 ms.

## Giving space back

Expired batches lie among committed ones. Copying the survivors out would write payloads twice and
move what the index points to. Punching a hole does neither. It cannot free a batch smaller than a
block, but those are not how a flooder fills a disk.

## A first idea that would have lost data

To list the uncommitted batches after a restart, the first plan was to mark a batch when it is stored
and clear the mark when a commit names it. But a batch can be fetched *after* its commit. It would
have stayed marked, been restored as uncommitted, and been released at its expiry. So nothing is
marked: the list is worked out from the stored blocks, and leaves out any batch that a missing block
could have named.

## Do the crash tests bite?

We removed each of eight syncs in turn, then the test that tells damage from a torn write, then the
offset from a header's checksum, and ran `cargo test -p tidewater-storage`. Nine of the ten were
caught. The tenth, syncing the folder's names at a start, was not: no test asked that a snapshot
which a restart has shown is still there after a power loss. One does now.
