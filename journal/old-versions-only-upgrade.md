# Old versions only upgrade

## The problem

Five open bugs had the words "before version 5" or "before version 6": ledgerrun-1, known-37, turns-1, unloss-2 and a part of known-31. Each had been mended by a rule of execution, and such a rule cannot change in a version that a release has run.
So the build went on paying in four versions with known faults, and we had begun to work around those in clients: `wallet policy --remove` waited 90 s. Versions were compared through fourteen methods and a dozen bare numbers.

## What we chose

1. **One table,** `Rules::of`. `scripts/check-versions` forbids other comparisons in the product. The lab's two checkers keep their own, so that they cannot share a mistake with it.
2. **Payments only in the two newest versions (G18).** In an older one, a validator takes only the amendment that raises the version.
3. **Support only what a release could write.**

| option for old versions | why not |
|---|---|
| Work around each fault in the clients | It never covered an SDK's caller, or a reset by amendment. |
| Refuse to vote below version 6 | The old program would have to run until the handover, as for version 1: seven steps, and a halt. |
| Refuse others' batches too | A rolling upgrade would stop paying as soon as f+1 members had upgraded. |
| Raise the version without an amendment | Banks must choose when their clients change. |
| Answer 503 at `/ready` | A tool that restarts one validator after another would stop at the first, and a load balancer would keep the amendment out. |
| Refuse with `behind` | Clients would retry until the deadline, and never hear the next step. |

The refusal comes from the screening, after the look-up of repeats. So a payment that the old program took still gets its receipt, and a validator that has missed the handover says `behind`, and not `upgrading`.

Our first rule took any amendment that contains a raise. That left ledgerrun-1 open, since a reset of an issuer in the same amendment ends its policy by the old rule. It left turns-1 open too, since such an amendment can seat a newcomer.
So the amendment may set parameters, and nothing else. Validators also make no declaration for a change that the old program has left pending.

**Cost.** On a network of b1e7e849, the last old validator carries all payments, and they pause from its restart until the raise. A busy network goes through 5a038357.
A member cannot change its keys below version 6: the others go without it for the raise, and it changes them then.

**What it does not do.** An old validator, or a liar, still batches anything, and all execute that by the old rules. That is the old program's fault, and ends with the raise.

## What a release could write

We expected to delete versions 2, 3 and 4. The releases' source allows only the first.

| | could a release write it? | from its source |
|---|---|---|
| format 5 | no | `FORMAT` is 4 in eaedd3b and 0ee91255, and 6 in b1e7e849 and 5a038357. |
| version 2 | no | Founding takes `NEWEST_VERSION`. A handover needs declarations. The first two releases declare only for version 1, and `upgrade --declare-ready` of the others only for `FIRST_LIVE_VERSION..=NEWEST_VERSION`, which begins at 3. |
| versions 3 and 4 | yes | That same range. Their documents said `--raise-version 5` or `6`, but any number from 3 worked. |

The real b1e7e849 has confirmed that: it wrote `samples/old/b1e7e849-version-4`, which passes through versions 1, 3 and 4. So their rules of execution stay, as five lines of the table.

We deleted the converter of format 5, the rule of version 2 that claims name no payers, two rules for peers of unreleased builds (no delays in pings, one lane of history), and four samples.
`0ee91255-halted` had handed over to version 3, so we made it again with version 7. A release could write the former too, so that stays as `0ee91255-halted-for-3`.

## Early epochs are joined, and not executed

[mends-2](bugs/mends-2-a-catch-up-on-an-early-move.md) came from executing blocks of which two releases have made different checkpoints.
We weighed never executing any epoch of version 1 from peers. But only early epochs have two readings. For the others, execution is how a member that missed the handover by a few blocks catches up without a restart. So the rule names early epochs alone.

## Measured

`scripts/compatibility/upgrade-check` with the real releases, at 2,000 transfers a second, on three cores of a busy machine. In every run, all receipts, balances, the statement, the outbox and four audits agreed.

| way | from | entries in the log | also |
|---|---|--:|---|
| `rolling` | 5a038357 | 182,116 | Payments went on after each restart, also from the old command. |
| `rolling` | b1e7e849 | 165,515 | They went on through one old validator, stopped after the last restart, and resumed after the raise. The old command cannot read `upgrading`, and found the old validator all the same. |
| `members` | 0ee91255 | 79,107 | They paused for 2.3 s. |
| `members` | eaedd3b | 75,608 | They paused for 7.6 s, with the `accept-loss` that such a network needs. |
| `localnet` | 5a038357, b1e7e849, 0ee91255 | 53,107 to 59,807 | The start, with the raise, took 3.8, 3.5 and 5.5 s. |

Without the seal as proof of a checkpoint, the test with one survivor of an early network never ends.
