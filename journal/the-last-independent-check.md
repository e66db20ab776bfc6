# The last independent check before release 0.1

## The problem

The [independent check](../results/independent-check.md) judged nothing of the connector, the corridor, seizure, dates, stops or credentials.
Most verdicts in [the list of promises](../results/promises.md) rested on a second checker that is not in the repository, so nobody could repeat them.

## The options

| option | why not, or why |
|---|---|
| A second program for connectors, with a network of its own. | Its keys would never meet handovers, liars, old disks or the SDKs' keys. |
| One validator with private reads among open ones. | To the SDKs it would be one more faulty member. |
| **Make the whole network private, and run the connectors beside the other clients.** | Every promise meets every fault, and a connector without a pass really reads statements. A run takes ten minutes in place of six. |

The list now says "held" only for what today's runs judged. 81 rows rest on our own tests, and say so.

## What it found

- **[listing-1](bugs/listing-1-a-listing-vouched-for-an-unread-copy.md),** by reading a fix that nobody had reviewed: a stop exited with 0 over a damaged archive. The first mend left hard links open.
- **leaving-1.** Four of four stops took 4.2 s, and cost an election. They came after leaders had been killed. The check now also stops leaders before any has failed, and demands a hand-on only of those, as L3 does.
- **A balance shows a false date until the next block.** See the last row below.

## Where the check itself was wrong

| it said | cause | now |
|---|---|---|
| Two orders outlived `--valid-for`. | They were a connector's repeats of the command's keys, and had lost. | A rejected order is excused once a connector has been asked for that key. |
| 31 outcomes were wrong. | The replay put `below_reserve` before `not_opened`. E34 says "any other first credit". | It follows E34. |
| 181 debit counts were wrong. | We had guessed that a seizure is no debit, since it uses up no reference. | It counts. |
| A file's ten rows were never paid. | Our client gave up after ten tries, 15 s into 67 s without a quorum. | It tries for 120 s. |
| Twelve answers had a false date. | They came within 0.1 s of setting the clocks right, and the lab reads its faults every 40 ms. | The load begins a second later. |
| Three or four balances still had one, in both first runs on the final code. | That second had mended only half of it. An idle network makes a block every second or two, and a balance has its block's date. | Balances are excused until the first new payment, and Q121 is narrowed. |

## The 36 answers that nobody had read

[A probe](breaking-the-lagging-member.md) had once flagged 36 answers, and their logs were deleted. We put its questions again under the same faults: 3,570 in four runs.
It flagged 55, all in the two runs with `lie-to-clients`. Each was a false "expired" from one of the two liars, and none came from an honest validator.
Each time the `tidewater` command, told to ask that liar first, returned the true receipt.
