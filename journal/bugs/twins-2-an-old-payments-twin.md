# twins-2: the twin of a payment of 5a038357 got ACSC

**How it showed.** `ReleasesTest.everyFinalAnswerIsGivenAgainAlsoAfterKillsAndThenWithoutTheFolder` failed once at fe489bb2, on a crowded machine, with the sample of 5a038357.
It gives a gateway two paid transactions without their UETRs, from a folder that has none of the old files. Both must stay `PDNG`.
The second, which has a `TxId`, got `ACSC`. The test ended before it compared balances, so we do not know that money moved. None of its files was kept.

**Cause.** Wrong machine code from OpenJDK 17: see [the last section](#the-cause). What follows is how we missed it.

| guess | why not |
|---|---|
| It was the wallet's last old debit, and a validator lagged. | It is the eighth of ten. And a reading needs as many distinct proven debits as the opening entry counts. `noEarlierDebitIsLeftOutUnnoticed` drops each in turn, and all. |
| An empty or stale opening. | The opening entries hash to a head that f+1 validators have signed within 20 s. A book that is not open is shown as it would open, with all its debits. |
| The opening lacked that debit. | The run before had said `ACSC` of its UETR from an empty folder. So it had found the debit, or paid anew and claimed the aliases, which stop the twin too. |
| A short `.gateway` file, or one of a killed run. | It is renamed into place whole, with a checksum. The killed runs used another folder. |
| Two validators' readings were mixed, as the client hedges after 2 s. | Each has its own list. |
| The wallet was not searched, or the notice was missing. | The bank's own is always first. Nothing is signed without a notice. |
| Threads shared a parser or a hash. | Parts are immutable, and the gateway has no static state but a cache of patterns. |
| The transaction's `TxId` was hashed wrongly, by a digest that another test had left dirty. That alone would spare the first twin and pay the second. | Every hash takes a new `MessageDigest`, and the SDK's only shared caches hold connections and decoded keys. |
| Another run of the test used the sample's fixed ports. | A run claims them first. And a copy of that network has the same old debit. |
| A later commit mended it. | The gateway's only change before the next runs, 57f972c1, is in the comparison under a used key. |

We ran only the twins 431 times on four crowded cores, while one or two validators were paused at random, and the whole test 31 times for each release on two cores. All held.
Rust, and so the connector and `pay-file`, and Python read earlier debits by the same count. None of them looks for twins.

**What changed.** The SDK reads those debits twice: for their keys, and for the gateway's memos. In the failed test, the first reading had that debit. So the second is now given only if it has every key of the first, and otherwise the answer is `PDNG`.
The gateway also checks that its books are open when it reads them, where it relied on the order of its calls. `earlierDebitsThatLackAKeyOfTheCopyAreNotGiven` failed before. Neither change explained the failure.

**If it comes again,** the test now shows the report's text. A test of the gateway that fails keeps its folder, with the network, the outboxes and the last report.

## It came again

At 5c96ed50 three tests failed in one process of a full run: this one, and the two of `RepeatsTest` whose first payments have no aliases. Each copy got `ACSC` with a transfer that was made just then, so it was paid again.

- Exactly those twins were missed that share a `TxId` with the earlier payment. Those that share an `EndToEndId` stayed `PDNG`, in the same messages.
- The `.gateway` files were whole, and had the right hash of each `TxId`. So the fault is in the comparison, and not in the reading.
- Every test of that path failed in that process, on three networks. The process had run twelve other classes, the last with over 4,000 copies. So the fault lasts as long as its process.

No shared state explains that. Our guess is wrong machine code from the compiler of OpenJDK 17.0.15, in `EarlierPayments.shelvesOfTwins` or `Precedent.isTwinOf`: the symptom is what either gives if it reads `isTxId` as false.
We could not show it. A loop over `shelvesOfTwins` with changing inputs held in many processes, and so did eight runs of eleven of those classes with `RepeatsTest`.

`shelvesOfTwins` now gives the same shelves without that flag or its stream. That was no fix.

## The cause

We ran the gateway's own classes, from the parsed message to `objectionTo`, in a loop without a network. Thousands of copies without a `TxId` came first, as in `BulkTest`, and then the six twins of `RepeatsTest`.
The same two twins were missed in 41 of 60 processes, each within seconds, and with `-Xbatch` always in the same round. The earlier loop had held because it ran only the method that we suspected.

| change, on two seeds that fail | result |
|---|---|
| The plainer `shelvesOfTwins`, or that method not compiled | missed |
| No optimizing compiler, or no escape analysis, or no elimination of allocations | held |
| Temurin 25 | held |
| `Ids` not compiled | held |

A log of the shelves then showed it: the earlier payment stood under `00fd1f9c49ff888a`, where its memo has `7efd1f9c49ff888a`. No flag was misread. **The first byte of the `TxId`'s hash had become 0.**
`Ids.in` copies an array three times in a row: `Bytes.toArray`, `Arrays.copyOfRange` and `Bytes.of`. Once C2 of 17.0.15 has inlined all three into one method with `HexFormat`, it reads that byte as 0. The `EndToEndId`'s hash begins at byte 8, and so was spared.
The method is large, so it is inlined whole only if its parts have not been compiled first. That is why it took a long process, and then lasted.

| how `Bytes` copies, in a loop over `Ids.in` alone | wrong, of six sets of compiler options |
|---|---|
| `clone` | 4 |
| `Arrays.copyOf` | 4 |
| `ByteBuffer.put` | 4 |
| Without the first copy, or without the last | 0 |
| **A plain loop** | 0 |

**Fix.** `Bytes.of` and `Bytes.toArray` copy by a plain loop, so no caller's copy can stand between two of the JDK's. That also covers `Memo.in` and `Memo.nameOf`, which cut a memo in the same way, and a bank's own code.
The 60 processes all held with it. We have not traced the fault inside the compiler, so we cannot say which other shapes of code it could reach. A bank can rule those out with a newer JDK.

**Test.** `CompiledMemosTest` starts a process that compiles at fixed counts. Without the fix it reads `0007070707070707`.

**Cost.** Not timed. The arrays are mostly under 200 bytes.
