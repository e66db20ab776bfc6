# A review of the cheaper checks, signers' delays and goodput

We read the changes behind [nine microseconds](nine-microseconds.md), [slow signers](slow-signers.md) and [goodput](goodput.md) as 33 liars would. We found no forgery, fork, lost transfer or wrong answer.

## Hollow blocks could fill the control lane's thread

[An earlier review](review-of-the-hot-path.md) suspected this. A link's thread decoded every row of a block and encoded it again, before anyone asked whether its sender leads.
33 liars may send 69 MB a second on that lane. At 45 ns a byte that is three cores' work for the one thread that carries all votes.

Now a block keeps the bytes that it came in, and signers are only counted. One reader refuses what is malformed, both here and when the rows are needed, so that later decoding cannot fail. No bytes change.

| reading a block, ns a byte; best of 100, three times in turn | before | after |
|---|---|---|
| 16,000 empty sheets | 45, 44, 43 | 7.6, 5.7, 8.4 |
| 1,800 sheets of eight rows | 44, 37, 37 | 3.9, 3.9, 6.2 |
| 80 sheets of 100 rows, which keeps to the limits | 25, 25, 26 | 2.3, 1.8, 1.9 |

That leaves about half a core, beside TLS. We computed both totals, and ran no such flood on real processes. A slow core or a much larger committee could still be filled.
We did not charge each peer for its time: a share that is small enough for 33 liars is too small for an honest leader.

## A lying leader gained the stretched wait twice

L11 said that liars cannot stretch the quorum's delay. With one slow honest signer or author they can, as far as that one's. The author put a lying leader's gain at 1.5 s. We measured 3 s.
Its accomplices were silent checkers, so the first bundle failed, and the second waited as long again. Now checkers are replaced as soon as D8 allows, though no sooner than on a calm network.

Seven simulated hosts of one core, with two censors that lead in turn, in seeds 2, 3 and 4, which are the worst of six. We forced the delay in the first and the last two rows.

| longest time without a receipt, s | offered 22,000 a second | 10,000, and the liars flood within their caps |
|---|---|---|
| no delay counted | 1.9, 1.1, 1.1 | 1.8, 1.9, 1.9 |
| the delay as measured, before | 1.0, 2.2, 2.2 | 1.8, 1.8, 2.1 |
| the same, now | 1.0, 2.2, 2.2 | 2.2, 1.8, 2.1 |
| the longest delay, before | 4.2, 4.4, 5.2 | 4.5, 4.9, 4.7 |
| the same, now | 3.2, 3.3, 4.3 | 3.6, 4.0, 3.8 |

So flooding alone gained them little. Fully stretched, they still gain about 2 s, and once 3.2. The p99 is then 8 to 13 s, against 5 to 7. Leaders that only drag gained nothing.

## What held

- **BLS.** We followed `verify_alone` into the library. It refuses a signature outside the group, and a signature or a sum of keys at infinity. The last had no test of its own.
- **Ed25519 and SHA-256.** We redid the bounds of `reduce`. Its result differs from the least residue by a multiple of the order, which the cofactor removes, so a group's verdict is still each signature's. The short cut in `is_odd` takes only numbers below p.
- **Wake-ups.** Each quiet push is followed by a wake-up before its thread sleeps. The executor and its helper compute the same pure function. Every check of commit votes frees its place.
- **Guests** send only requests, of at most 64 headers. A leaver's answers were never heard.
- **Clock steps** leave no lasting delay, and a dragging leader moves an author's aim by half a tick.
- **Hedging.** We expected liars to keep a transfer among themselves by refusing it in an overload. In 25 runs of the dispatcher it waited 4.7 s at most. That run took 4.4 s with the old rule.
- **Outsize repairs** are served in order of arrival, so liars cannot starve one. A test now shows that. The flow review's other open finding is [ports-37](bugs/ports-37-a-connection-for-each-call.md).

## The tests that had been changed

- limits-17's mean no longer checked the two limits on memory. It does again, in all eight seeds. limits-18 and the new test of D20 ignored broken promises, and now fail on one.
- The test of D8 keeps its old assertion and adds one. The ranking that it supplies has a test of its own in ordering.
- batches-4, limits-51 and the largest frames keep their limits. campaign-4's cap is 4%, where the marked run had 2.7% and there was no cap.

## What we did not reach

We did not run the campaign for P6's odds with a stretched delay. We only read `interval_for_quorum`: liars can add 187 ms between blocks at most. Nothing here tested why it cost one overloaded run three leaders.
