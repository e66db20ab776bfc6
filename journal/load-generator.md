# A load generator that leaves the machine to the validators

**The problem.** On one machine the generator shares the cores with what it measures. It has to
make up to 400,000 signed transfers a second from 4,000,000 wallets, and each of 50 hosts has to
derive those wallets by itself in seconds.

**The options**, in CPU time on a busy 32-core Xeon, with 320-byte memos:

| | a key | 4,000,000 keys | a signed transfer | cores at 400,000/s |
|---|--:|--:|--:|--:|
| `WalletKey`, as a real client | 11.1 µs | 44 s | 12.0 µs, and the key again unless all are kept | 4.8 or more |
| secrets in arithmetic progression | 0.53 µs | 2.1 s | 2.4 µs | 1.0 |

Signing everything before the run was not built. Ten million transfers are 5 GB, and a deadline may
lie only 60 s ahead, so the start would have to be fixed before the signing began.

**What won.** Nearly all the cost of a key or a signature is one scalar multiplication. If each
secret is the last plus a constant, its point is the last point plus a constant point, and a
thousand points share the one inversion that compressing takes. Nonces are made the same way. The
keys and signatures are ordinary and all distinct, which a test confirms with `ed25519-consensus`,
and a validator's work on them is the same. Two signatures reveal every key, which is fine for play
money and said loudly in [`keys.rs`](../lab/bench/src/keys.rs).

**What it does not fix.** The whole `load` process used 16 CPU-seconds for a million transfers,
deriving the wallets included, on a machine that was three times oversubscribed. The profile is
flat: SHA-256 for ids and receipt paths is the largest item at 17%, signing is about a quarter, and
the rest is the SDK, gRPC and the allocator. Verifying receipts is what a client must do, so it stays.

**A wrong guess.** The first version had one signing thread for each 150,000 a second, and always
signed 50 ms of traffic at a time. On the oversubscribed machine it fell 28 s behind at 200,000 a
second. It now has a thread for each 60,000, works 2 s ahead, and takes larger bites when it is
late. More important, the report shows `generator_lag_ms`, so nobody need guess whether a latency
was the network's or the lab's.
