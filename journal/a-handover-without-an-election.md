# A handover without an election, on the same connections

## The problem

On 100 loaded hosts, a change of all keys stopped receipts for 2.7 s. The report said 0.6 s, since ten receipts in a second count as no gap. The target is under 1 s, with a worst second's p99 under 2 s.

So we first gave the lab `longest_stall_s`. Our first definition allowed 50 ms' worth of receipts. When a region died, its clients' repeats were answered in the middle of the pause, and 1.9 s read as 1.2.
It is now the worst period under a quarter of the mean rate. The simulated figures marked * are by the first definition, which adds up to 50 ms to a clean stop.

## Where the time went

One validator of 31 simulated hosts at 150,000 a second, in seconds after its last receipt (`maintenance-keys`, seed 1):

| step | before | now |
|---|--:|--:|
| it has the certified handover, and enters the epoch | 0.10 | 0.11 |
| a quorum has answered its handshake (S6) | 0.33 | |
| rounds 1 and 2 have timed out | 0.52, 0.66 | |
| the first proposal comes | 0.69 | 0.16 |
| the first that can order batches comes | 0.84 | 0.39 |
| receipts flow | about 1.1 | 0.77 |

Real processes add a cost that the simulator lacks. With new keys every connection was closed, and made again in two round trips. A call that came before the peer had entered the epoch was refused.
On 31 real processes that added 0.7 s to the stall, and more than doubled the worst second's p99. So the guess that cold links matter was right.

## What we changed

**The leader stays, and nobody sits out (S13).** S6 guards against a disk that has forgotten votes. A process that took part in the old epoch up to its end has cast none in the new one, and its signer's mark confirms that.
It is then in the first state of [the model](../lab/model/README.md), which has no fence. We added the step of an old image that enters the epoch again. With a blank mark it forks nothing. Without that check, or with a lost mark, the model finds a violation.
The rule that favoured the old leader in round 3 is gone, with its extra ping. Small committees now keep their leader too, so a forced handover gives liars no draw there either.

Earlier we had kept S6 "because a start without it would be a second kind of start". That second kind is about 20 lines.

**Frames of the next epoch wait (H3).** Members enter an epoch 60 ms apart in the simulator, and a tenth were over 0.6 s late on hosts. Their peers' first frames were dropped. A lost push is not sent again, so its batch became late.
That did little harm while an election followed. Without one it would. The receiver now stops reading that connection until it has entered too, for up to 2 s.

**Connections outlast a change of keys.** The validator signs the TLS session's exported secret with its new key, and sends that ahead of its next frame.

| option | why it lost or won |
|---|---|
| Connect with the new keys beforehand | Each pair needs old and new keys in all four pairings, since either change may come alone. The new connections would still be cold. |
| Keep the connection without a proof | A thief of the old key would keep its links, and a change of keys is the cure for a theft. |
| **Prove the new key on the old connection** | Won. It needs no round trip. A thief is heard no more, though it is sent our frames for up to 2 s. It was a member until then. |

None of this changes a message or a signed statement of the protocol, so it needs no new version. An earlier release closes the connection at the proof, as it would have anyway. It also gives up two rounds.
If more than f do so, the epoch begins with an election as before.

## Results

31 real processes on 32 idle cores, over the reference round trips, at 30,000 a second. Old and new ran in turn, three times each, and every answer was checked.

| | stall, s | worst second's p99, s | worst wait, s |
|---|---|---|---|
| a parameter, before | 1.02, 1.13, 1.09 | 1.75, 1.74, 1.81 | 1.9, 1.8, 1.9 |
| a parameter, now | 0.72, 0.75, 0.70 | 1.61, 1.52, 1.59 | 1.7, 1.6, 1.7 |
| all keys, before | 1.88, 1.79, 1.82 | 5.18, 4.05, 3.65 | 5.7, 4.3, 4.2 |
| all keys, now | 0.86, 0.95, 0.84 | 1.95, **2.16, 2.06** | 2.1, 2.4, 2.4 |

The parameter's rows show what S13 and the waiting frames gain together: 0.35 s. We did not measure those two apart. The connections gain the other 0.6 s, and most of the p99.
With all keys the p99 misses 2 s in two runs of three. We have not traced that. Every validator and client then builds its tables of keys at once, and here they share one machine.

Simulated hosts at 150,000 a second:

| | stall*, s | worst second's p99, s |
|---|---|---|
| 31, all keys, before | 1.12, 1.08, 1.10 | 1.72, 1.78, 1.73 |
| 31, all keys, now | 0.80, 0.80, 0.77 | 1.69, 1.57, 1.50 |
| 100, an amendment, before | 1.29 | 2.04 |
| 100, an amendment, now | 0.86 | 1.70 |

What is left is one message for the handover's shares, and then a transfer's usual way from batch to receipt. To go lower, batches would have to count in both epochs, which H3 forbids for safety.

**The simulator cannot judge a change of 100 keys.** It makes one payment in 128 and shrinks the rate caps to match, but every key change is real. So each blocks its author for seconds, and the p99 is 4 s before the handover has begun.
Under that backlog the stall went from 1.96 to 1.21 s. Among 31 the same effect causes the worst second of seed 0.

## All restart, and then all change their keys

This is `faults/targets/maintenance.toml`: ten waves, 8 s apart. The limits are a stall of 2 s and a wait of 5 s. Every transfer had its receipt in each run.

| run | stall*, s | worst second's p99, s | worst wait, s |
|---|---|---|---|
| 31 simulated hosts at 150,000 a second, before: seeds 0 and 1 | 1.41, 1.09 | 2.21, 1.71 | 2.4, 1.9 |
| the same now: seed 0. We stopped seed 1 for lack of time | 0.79 | 1.57 | under 5 |
| 10 real processes at 1,000 a second, on four cores of a very busy machine | 0.81 | 3.11 | 3.1 |

So the simulator kept those limits before too, since its starts cost nothing and its links never needed new handshakes. We have not run this on idle cores, among 100, or on hosts.
Every figure on this page is from before the present controller of windows.

**A dead leader or region** costs an election, [which we kept](keeping-the-election.md). Among 31 simulated hosts, a dead leader stalled receipts for 1.2 s, with a worst second's p99 of 1.85 s.
With the best placed third dead, that p99 was 2.7 to 3.1 s, and the worst wait 3.3 s. In the seed that we traced, receipts paused for 1.9 s: 0.8 s until the TC, 0.35 s for the window, and 0.8 s until the winner's block had its receipts.
Late batches were bundled during the election, so they added nothing. That leaves almost no margin under 2 s, and we changed nothing there.

## Costs

- A validator that restarts or moves just at a handover still has a fence. If the quorum needs it, two rounds must now fail by their timeouts, and the pause is up to 3 s.
- If the leader dies just then, the others first wait one timeout for it.
- A lying leader opens the epoch as a leader, and not with a sure win of an election. By reading, that is an ordinary try at P6, so the odds in the docs are now an upper bound. We did not work them out again.
