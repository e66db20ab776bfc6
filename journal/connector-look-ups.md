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
