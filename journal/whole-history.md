# Telling an operator when it is safe to touch the next validator

## The problem

An outside review of 77cd891 wiped four validators one after another, and waited for `/ready` each time, as our guide said.
It lost 133,631 of 431,520 acked transfers. A validator that joins from a snapshot is ready in seconds, and fetches
the older blocks afterwards. Only one line in the log said when that had ended.

## Options

| option | verdict |
|---|---|
| Not ready until the history is whole | No. A refill takes days on an old ledger. The validator can vote and take transfers all that time, and the network needs it. |
| Only an endpoint on the wiped validator | Not enough. The next operator works for another firm and cannot reach that admin port. |
| Members tell each other, and each shows the count | Built (C7). It costs one small message to each peer every 5 s. |
| Prove wholeness, by asking for random old batches | Not built. A liar can fetch from a third member when it is asked, so it would prove little. |

Claims are not checked, so the threshold allows for liars. `/safe-to-stop` wants a quorum of *other* members. If f of them lie, f+1 true
copies remain. The alert fires when fewer than a quorum are whole in all, which is 66 of 100. Loss becomes possible at 33.

"Whole" includes "caught up". A wiped validator has nothing to refill until it has joined, so the refill count alone would call an empty disk whole.
The price is that nobody is whole while the network stands still. That is also no time to wipe a disk.

The state is in the core (`Status::history`), because a change of members will need it.

## Measured

Four real processes on three shared cores, all four wiped in turn under load, one run each. The control is the same lab with both
of its questions changed to `/ready`.

| load | waits for | last start to ready | ready to whole | result |
|---|---|---|---|---|
| 3,000/s of 500 bytes, first wipe at 80 s | the guide's two endpoints | 1 to 3 s | 8 to 20 s | all 436,241 acked transfers read back from all four |
| the same | `/ready` | 2 to 4 s | 12 to 17 s | nothing lost either |
| 2,000/s of 4 KB, first wipe at 72 s | the guide's two endpoints | 1 to 2 s | 5 to 8 s | all 170,000 read back from all four |
| the same | `/ready` | 1 to 2 s | never | **P2 broke:** no validator could read the start of the log |

We expected the first control to lose data, and it did not. Between them, the first three validators had fetched everything by the time that the
fourth was wiped. So we made the history larger. Whether the old guide lost data was a race.

## What is not covered

- Two operators who both see `/safe-to-stop` and begin in the same second. The guide tells them to agree on an order.
- Damage that nobody has read yet, such as a deleted object in the archive.
- The simulator refuses `wipe-in-turn`. It has no admin port, and its faults have fixed times.
- The test on real processes is too short for a snapshot, so there the validators replay the log. The join is tested in `crates/node`.

## Three operators who ask at once

The test of rivals for a turn at maintenance once gave up after a minute. A rival began its review only when its own attempt had ended, so the last one left had to wait for that review and ask again within a fraction of a second. Most rounds had no winner.
Of twelve runs side by side, four ended within 25 s. Asking every 40 ms, in place of 200, made that eight. A rival now also begins its review when it is first asked, and all twelve ended within 17 s.
