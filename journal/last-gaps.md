# The last gaps before release 0.1

We timed each interface once more, and looked at the three that were unexplained: PostgreSQL, an outside signer, and the gateway.
[The page on performance](../docs/performance.md#on-one-machine) has the release's figures. Here is what each change gave by itself.

## Why the benchmarks did not finish on PostgreSQL

There were two causes.

**The largest bank's benchmark took a 503 for a fault.** The feed fell over 10 s behind, the status said so, as it should, and the script stopped. It now goes on.
The feed falls behind because one server process inserts every row, in the transaction that also moves the feed's position. At 100,000 a second it has 10 µs for a row.

| µs for a row of 500 bytes, with its three indexes | |
|---|--:|
| the whole feed, which filed 39,900 a second | 25 |
| the server's `INSERT` alone, by `pg_stat_statements`, in two runs on a busier host | 20 to 28 |
| PostgreSQL alone, from another table: `ON CONFLICT DO NOTHING` | 14.4, 14.9, 14.2 |
| the same with a plain `INSERT` | 11.5, 11.2, 11.3 |

So no statement reaches the target. We left the plain insert out: it gains an eighth, and needs a second rule for when a row can be there already.
To reach it would take [rows that hold many movements](connector-volumes.md#the-largest-bank), or several writers, whose rows would no longer commit with the position.

**The check for a halt read every watched wallet.** The feed makes it in each round, and so does each call for movements or the status. PostgreSQL had planned its `NOT EXISTS` while the table was empty, as a hash of the whole table, and kept that plan until the next `ANALYZE`.
With 500,000 wallets it took 442 ms. As a scalar subquery, which is never hashed, it takes 0.08 ms. This is the third query that a kept plan has made slow, so the test that counts the rows read now covers that table too.
The benchmark with a million wallets does finish either way. Most of its time goes to watching them, before the timed part.

## An outside signer

The connector paid 946 a second with SoftHSM, and `pay-file` 899, once each. The target is 1,000.
`perf` showed 18% of the signer's time in the kernel. `tidewater pkcs11` started a thread for each signature, to end the process if the token hangs. One thread now watches all of them.

| 5,000 signatures from a file, in turn, on a crowded machine | s | of CPU in the kernel |
|---|--:|--:|
| a thread for each | 2.86, 2.41, 3.13 | 0.42, 0.34, 0.45 |
| one thread | 1.73, 2.12, 2.30 | 0.04, 0.10, 0.05 |

The rest is SoftHSM's own work, and the two wake-ups for each question. No test covers the hang. We checked by holding the token's turn, and it ended after 35 s.

## The gateway

It was the slowest interface for each core, and we hoped for one large cause. There is none. Of 50,000 payments' CPU, a quarter goes to Java's compilers. The samples of the rest:

| | % |
|---|--:|
| the validators' BLS signatures, in Bouncy Castle's big integers | 27 |
| reading and checking the message | 18 |
| the bank's own signatures | 9 |
| memos, each worked out twice | 7 |
| `Reference.of`, which searched each UUID for invisible characters | 6 |

Four variants ran side by side, on eight cores each, and changed places in each of four rounds. The host was busy in the first.

| | a second | µs of CPU each |
|---|--:|--:|
| before | 1,928, 2,359, 2,927, 2,908 | 1,825, 1,434, 1,449, 1,469 |
| **each memo once, and a UUID at once** | 1,837, 2,506, 2,912, 3,038 | 1,949, 1,377, 1,347, 1,309 |
| that, and requests gathered for 0.5 s in place of 0.2 | 1,971, 2,451, 2,849, 3,112 | 1,640, 1,288, 1,330, 1,225 |
| that, and `-XX:+UseParallelGC` | 2,075, 2,401, 2,936, 3,035 | 1,614, 1,327, 1,300, 1,195 |

We kept the second. It saves 4 to 11% of the CPU in three rounds of four, and **no rate differs by more than the noise.** The last two buy as little, for a longer wait or one more flag.
**So the gap stays.** Java's own outbox made 3,300 a second on four cores and 6,300 on 32, where the gateway made 2,350 and 4,900. To close the rest would take a native BLS library, and a gateway that stays running, so that it is compiled once.

The benchmark had also flattered the gateway. All its transactions had one `EndToEndId`, so only the first claimed an alias. Each now has its own.

## Two leftovers of the corridor

**The gateway takes any price if the message gives no rate.** We feared that a bank could so be debited more than it had allowed. It cannot: the first leg is the message's amount, whatever the price, and the gateway signs only the order that it has drafted.
A bad price short-changes the creditor, whose bank sees the amount before it accepts. To refuse every exchange without a rate would refuse the usual pacs.008, and the sample in the manual. So we changed nothing, but the manual says it and a test pins it.

**A repeat got 422 once its payee had left the directory,** although its key was paid. The connector resolved the BIC before it looked at the key.

| option | |
|---|---|
| Keep every BIC that was ever listed | Exact, but a new copy or a restored one would still say 422. A connector would have one more thing to store. |
| Put the BIC in the memo | A repeat by address would then conflict with its first call. |
| Take the wallet from the key's first order (4f14ddbe) | It needs no state. The wallet must have signed as a firm does, and be listed no more, so a mistyped BIC is not taken for a repeat of just any payment. |

We built the third, and removed it within the hour. [A test from outside](breaking-the-release.md) got `applied` for a BIC that had never been listed: the first order's resolver, or our own group wallet, passed for a firm that had left.
One more condition would have closed those two cases. But once any firm has left, every unlisted BIC would still stand for it. It was a guess, and the 422 that it replaced is true and not final. So the 422 is back, and the manual says to look the reference up.

## The release's figures

They are of 2ddc45d4, against 5a038357, whose own script got the same `EndToEndId`s. Only the removal above has changed the shipped code since.

- **The raw paths did not get faster, and Rust's may be slower:** 32,100 to 37,800 a second against 37,400 to 39,000, at 34 to 38 µs of CPU against 31 to 32. It was lower in each pair. We have not looked for the cause.
- **The signer** went from 946 and 899 a second to medians of 1,104 and 1,064. Those were different hours, and the third run was as slow as before, so the pairs of 5,000 signatures are the better evidence.
- **The gateway's 5,300 to 5,800 a second are not a gain of these changes.** It had 16 cores of a quieter host. What it gained over 5a038357 came with books.
- **Pruning does not keep up with 100,000 a second.** After 20 s with `--keep 6s` the database had 1.3 to 1.4 GB, and 1.7 GB without pruning. The feed's rate alone would hide that.
- In the third round of the largest bank, the machine's processors waited longest for the host: 84 s in all, against 5 and 48. That is the run in which SQLite fell behind.
- Not taken again: the gateway across a corridor, a bank without a credential, and any round trip between the client and the validators.
