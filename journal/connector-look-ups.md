# The connector's look-ups go through the outbox

**The problem.** A look-up of a paid key had a shortcut: the book's entry said "paid", and the feed gave the id and the time. It could not see whether the transfer claimed the key, whose money it moved, or what else had used the key. So it gave three false answers ([ledgerside-3](bugs/ledgerside-3-the-connectors-look-ups.md)).

| option | |
|---|---|
| Give the shortcut those rules | A movement lacks the claims and the signers, so the feed would have to store more. The rules would then live in two places again. |
| Delete it | One function makes every final answer. Each look-up confirms the book's head and reads the record. Chosen. |

**The cost.** A local network of four validators on four cores of a busy, shared machine. One wallet has paid 10,000 keys. The release a2ceeff6 and a development build of the change ran in turn, three times each. Each figure is a run's median, in ms.

| call | a2ceeff6 | after |
|---|---|---|
| One look-up of a paid key | 1.3, 1.3, 1.2 | 11.6, 12.9, 11.2 |
| 10,000 in one call | 301, 293, 277 | 249, 227, 243 |
| A page of 1,000 movements | 6.6, 6.4, 7.1 | 8.4, 9.4, 9.2 |

A single look-up takes three round trips in place of one. A large call shares them, and is no slower, which we had not expected. The page is slower by [its bound on bytes](bugs/remit-3-a-strangers-holds.md) and by the build, and we did not separate the two.

**A wrong step.** The first version surveyed the group's other wallets before it asked the group wallet's book. A test that counts calls caught that.

## Winning the single look-up back

Timing three calls apart showed where the time went. A free key cost what a paid one did, and a repeat of a paid order, which reads the same record, cost a sixth. So it was the confirmed head, with its f+1 signatures, and not the record.

A look-up now asks the copy at hand first, if that is under 5 s old and has a paid entry for the key. It takes the answer only if that is a payment which has claimed the key. No later entry outranks that, and a repeat has always been answered so. The record is still read and verified, and the same function still chooses. Any other answer waits for a confirmed head.

Medians in ms, on two cores of a shared machine. The figures before are from a busier minute, in which a2ceeff6 took 1.3.

| call | a2ceeff6 | before | after |
|---|---|---|---|
| A paid key | 0.8, 0.8, 0.8 | 14.6, 16.0, 14.1 | 1.1, 1.4, 1.1 |
| A free key | 6.2, 7.5, 6.6 | 12.6, 13.6, 9.6 | 6.7, 7.1, 6.7 |

`a_call_takes_fewer_reads_than_the_group_has_wallets` has its limit of two calls for a look-up again.
