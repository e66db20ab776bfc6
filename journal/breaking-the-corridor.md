# Trying to break the corridor

An independent test of [the corridor](a-corridor.md) followed its manual, listed its promises, and ran it under faults. All runs had four validators on three shared cores, so they say nothing of speed.
The guide and its TypeScript client worked as written.

## What ran

| run | size | faults | result |
|---|---|---|---|
| Three firms, each with two connectors behind a balancer: remittances, holds, partial settlements, rival refunds, cancellations and repeats. Twice with SQLite, twice with PostgreSQL, with and without a member's pass | 9,468 keys, 64,561 calls, 23,056 movements | 271: kills, pauses of up to 33 s, backups and restores, lost outboxes, one or two validators killed, an expired or broken directory, and banks that were silent, slow, garbled or fickle | the books agreed |
| A listed firm's own program, which proposed wrong things | about 35 cases, and 3,000 mutated orders | | all that was signed was what the bank had been shown; finds 1 and 3 |
| Five feeds of 300 and of 1,500 wallets, from the log or from statements, four of them with `--keep 12s` | 157,595 movements | 56 kills and pauses | every reader and webhook got all, and what was pruned could be filed again |
| Databases of 5a038357, in SQLite and PostgreSQL | 9,000 movements, 6,000 keys | a kill during the first start | whole, and every repeat got its old answer |
| Two gateways at once, beside the connector's refunds | twice 600 payments and 240 returns | 91 kills, 16 lost outboxes | each paid once, and no return beyond the cap; find 7 |

The check read the verified log, and compared it with every answer, proposal, feed, webhook, signed balance and statement. It demanded this:

- Each key is paid at most once, and no final answer is contradicted, also by a later 404.
- Each firm's bank has accepted exactly the legs and details of each order that was applied.
- Refunds stay within what was received, and `AM09` is given only to one that does not fit.
- Each movement is in each feed once.
- No name or account is in the log, in any file of a validator or a connector, or at a firm that has no part in the payment.

A record that was spoilt on purpose failed it in seven ways. In one run it reported a connector that had ended: that had been started while the directory was broken, and had rightly refused it.

## What was found

No fault made a key pay twice. The finds came from reading a promise, and asking what kept it.

| | find | mended in | afterwards |
|---|---|---|---|
| 1 | A provider was said to be bound for 30 s, but its connector signed any deadline. An order was applied 95 s later, and one with a year was signed. | 588f7417 | 65 s is refused |
| 2 | A partial settlement's `amount` was read in the first leg's currency. A bank that asked for 50 pesos got 850. | 588f7417 | it needs `currency` |
| 3 | Any wallet could put `refund_of` into a bank's feed, by a memo. | 588f7417 | only for a wallet that has signed |
| 4 | The directory expired without a log line, a metric or an alert. | 588f7417 | it has all three |
| 5 | With 4,000 callers and a bank that takes 2 s, payments fell from 250 a second to as few as 14. The wait for a place counted towards the firm's 10 s. | 0c8d0471 | 182 to 234 a second |
| 6 | One firm that was down stopped the gateway for all: 0 of 700 payments to a healthy bank were made, and a repeat called 451 paid ones `PDNG`. | b40fe48a | 700 of 700 |
| 7 | After a connector's refund, the repeat of a return that had got `AM09` was `PDNG`, and told of an accepted loss. The gateway looked at its rejections before it had counted that refund. | 957b8851 | each repeat gets `AM09` |

The gateway's check missed find 7, since it took no `PDNG` for a contradiction. It showed only in a last run without faults that left 44 returns pending.
One of the four reconciled runs came after all the connector's mends, and one of the gateway's after the sixth. The seventh was checked only by its own case and the gateway's tests.
Once a firm has left the directory, a repeat that names its BIC gets 422, even if the key is paid. That stays: look the key up.

## Not tried

TLS between firms, outside signers, policies and group wallets in a corridor, a handover or an accepted loss under way, PostgreSQL's failover, and a firm that hangs under the mended gateway. The scripts are not in the repository.
