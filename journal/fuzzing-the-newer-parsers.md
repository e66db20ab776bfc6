# Fuzzing the parsers that are new since 0ee91255

The promise that no bytes cause a panic had left the manual with the table that held it. Before we put it back, we fuzzed 922273b3.

Each of these targets ran under libFuzzer for five minutes, on a crowded machine. None failed.

| target | runs | target | runs |
|---|--:|---|--:|
| `archive` | 1,728,000 | `grpc` | 3,417,000 |
| `checkpoint` | 1,417,000 | `orders` | 1,910,000 |
| `chunk` | 1,535,000 | `peer` | 33,000 |
| `client-port` | 39,000 | `pieces` | 3,662,000 |
| `connector` | 132,000 | `proofs` | 3,540,000 |
| `disk` | 31,000 | `sheet` | 831,000 |
| `documents` | 2,473,000 | `signer` | 70,000 |
| `figures` | 3,975,000 | `signposts` | 234,000 |

We then added the target `texts`, let `checkpoint` change the layout, and gave `grpc` the answers about handovers and governance. They ran 2,275,000, 1,761,000 and 3,180,000 times.
`proofs`, `client-port` and `peer` ran again after passes were bound and links were probed. None failed.

Some parsers are private to a program. For those we damaged real files at random, without coverage, and ran the release build. Nothing panicked.

| input | command | runs |
|---|---|--:|
| a wallet's key, an outbox's files, a saved order, the sent ids | `send` | 2,512 |
| a date | `statement` | 2,512 |
| a signer's key and mark | `signer` | 414 |
| the folders and archives of 0ee91255 and a697ce8b | `upgrade` | 649 |

**Not reached:** what lies behind those files' checksums, the greeting of a link, the file `accepted-loss`, and the parsers of the Python and Java SDKs and of the gateway.
