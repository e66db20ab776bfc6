# twins-2: the twin of a payment of 5a038357 got ACSC

**How it showed.** `ReleasesTest.everyFinalAnswerIsGivenAgainAlsoAfterKillsAndThenWithoutTheFolder` failed once at fe489bb2, on a crowded machine, with the sample of 5a038357.
It gives a gateway two paid transactions without their UETRs, from a folder that has none of the old files. Both must stay `PDNG`.
The second, which has a `TxId`, got `ACSC`. The test ended before it compared balances, so we do not know that money moved. None of its files was kept.

**Cause.** Not known.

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
The gateway also checks that its books are open when it reads them, where it relied on the order of its calls. `earlierDebitsThatLackAKeyOfTheCopyAreNotGiven` failed before. Neither change explains the failure, so it stays on the list.

**If it comes again,** the test now shows the report's text. A test of the gateway that fails keeps its folder, with the network, the outboxes and the last report.

## It came again

At 5c96ed50 three tests failed in one process of a full run: this one, and the two of `RepeatsTest` whose first payments have no aliases. Each copy got `ACSC` with a transfer that was made just then, so it was paid again.

- Exactly those twins were missed that share a `TxId` with the earlier payment. Those that share an `EndToEndId` stayed `PDNG`, in the same messages.
- The `.gateway` files were whole, and had the right hash of each `TxId`. So the fault is in the comparison, and not in the reading.
- Every test of that path failed in that process, on three networks. The process had run twelve other classes, the last with over 4,000 copies. So the fault lasts as long as its process.

No shared state explains that. Our guess is wrong machine code from the compiler of OpenJDK 17.0.15, in `EarlierPayments.shelvesOfTwins` or `Precedent.isTwinOf`: the symptom is what either gives if it reads `isTxId` as false.
We could not show it. A loop over `shelvesOfTwins` with changing inputs held in many processes, and so did eight runs of eleven of those classes with `RepeatsTest`.

`shelvesOfTwins` now gives the same shelves without that flag or its stream. That is no proven fix, so the entry stays.
Next, run the module in one process many times with `-XX:+StressIGVN` and `-XX:+LogCompilation`, and on a newer JDK.
