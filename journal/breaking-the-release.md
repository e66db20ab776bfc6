# Trying to break the last changes before the release

We tested the changes from 57083689 to 2ddc45d4 from outside, with the release programs on six cores of a crowded machine. So the runs say nothing about speed.
They found one rare wrong answer. Nothing was lost or paid twice, and nothing halted or crashed.

## Finds

**breaker-1: `applied` for another payee or resolver** (4f14ddbe). The connector took an unlisted BIC for any wallet that had signed the key's first order, and for any resolver.
So after a payment to its own group wallet, the same key and amount with `"to": "BANKMXMM"` got `applied`, with no directory at all. A hold with another resolver did too. 57083689 answers 422.
And once a firm has left, a BIC that was never listed stands for it as well as its own does. [We removed that guess](last-gaps.md).

**breaker-2: an exact repeat does not always get its first answer.** If the firm has a new BIC, a paid key gets 422. If its BIC names another wallet, the key gets 409, which does not say that the first order paid. The manual now says to look the reference up.

**breaker-3: two older oddities.**

- While a token hangs, the connector's calls fail one after another, after 30 s each. The last of ten got its 503 after 300 s.
- With `--books 0.3`, a lab run with a handover has a quarter of its transfers rejected, against 0.6% without one, and passes. By reading, the client that reads the heads never learns of the new epoch. So such a run did not test claims after a handover. It now shares the epochs of the load's clients (`claims_are_paid_after_a_handover`).

## What held

| change | what we tried | result |
|---|---|---|
| UUIDs as references | 60,000 forms, with capitals, braces, lost hyphens, white space and digits of other scripts | The old and new Java SDK and Python agree on all, and refuse 16,192. Rust agrees on the first 500, but for those with a NUL, which no command line takes. |
| the gateway's memos | one message of 4,000 odd transactions, through the old and the new gateway on two networks, and then crossed | All 7,655 references, memos and sets of claimed keys are the same bytes. So are the statuses and codes. The crossed runs added no entry. |
| paying once | 108 runs of both gateways, three at a time, with shared and new folders. 29 were killed. Copies lost or gained a UETR or `TxId` at random. | 1,127 debts were paid, each once. 3,950 statuses agree with the log. Our check flagged nine debts, wrongly: each copy named another bank, and got `AM05`. |
| repeats at the connector | payments, holds, refusals and a batch, under seven changes of the directory | The finds above. Other amounts, details, memos, legs and lives got 409. |
| the feed | two connectors on one PostgreSQL, 200,000 watched wallets and 30,000 payments, with three kills of a connector and four of the server | All 24,000 movements came once and in order, live and on a second reading. |
| PKCS #11 | SoftHSM behind a library that hangs or reports the token removed, and with its folder moved away | The signer ends after 35.4 s, as does one that waits for its turn. One that was idle for 300 s lives. 50 keys were paid once each. |
| threads for batches, and a slow member | ten lab runs of 4 or 7 validators on 1, 2 and 6 cores: new keys and members, pauses, crashes, 12 restarts in 24 s, partitions, a member with a tenth of its CPU, and the least `memory_mib` | All 738,674 transfers got receipts, and every promise held. |
| the start | 19 ways: the loader with options, empty and long arguments, names that are not UTF-8, no file, and four values for the allocator | Each became ready, paid, and stopped cleanly. |
| saved files | 174 variants of a payout's CSV, the firms, the signed directory, `node.toml`, a pacs.008 and the gateway's settings | None was misread. Each gave the same result, or was refused with its cause. `node.toml` was only parsed. |

On one machine the lab gives each validator a share of the cores, and so ours had one thread for batches. Five of the ten runs therefore set `resources.cores` to 2, 3 or 6.

## twins-2

Reading the code again gave no cause of [twins-2](bugs/twins-2-an-old-payments-twin.md). We guessed that the test had reached a leftover copy of the sample's network, in which the twin was paid. But a second `localnet` on the same ports fails at its start.
The first twin's `PDNG NARR` proves less than it seems to. That twin alone needs a quote, and any failure gives that status. So the list of earlier payments may have lacked both.

## Not tried

A real HSM, a heavy load, over ten validators, several hosts, the gateway across a corridor, pacs.004, and the gateways of earlier releases.
We did not run the sample of twins-2 again, or remove a firm while its order was under way.
