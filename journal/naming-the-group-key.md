# The wallets name their group key

**Problem.** Copies of a connector must sign with one group key, and each made it from its own first key file. One more file, and [two copies paid one key](bugs/known-8-a-rolling-change-of-keys.md).
[The review](review-of-group-keys.md) had called that impossible to mend, since copies "share only their keys". They also share the ledger.

| option | verdict |
|---|---|
| Demand `--group-key` | Stops every connector with several wallets at the upgrade, and a wrong file goes unnoticed. |
| Keep the first group key in the database | Copies have a database each, and a lost one would then differ for ever. |
| Make it from the API token | A rolling change of the token is the same bug. |
| A later marker takes over, after a wait | Copies with no key in common would take it from each other without end. |
| **Each wallet names it once, in a marker** | Chosen. A reference is used once, so the ledger decides between copies that start together. |

The marker has the group's secret under a one-time pad, which is a hash of the group's public key and of a signature by the wallet's key. So any copy with one such key joins, also after the first wallet has been removed.
The first proposal is the key that earlier releases made, so an upgrade changes no key.
Wallets that name different keys, or whose keys have all changed, pay nothing new until the operator gives `--group-key`.

From version 6 a marker asks for more than any balance. The ledger keeps that rejection among the debits, and no statement or feed shows it.
Before that version, or with too few keys of a policy, it moves one minor unit.

A connector with one wallet has no group key. Beside one with more, it is like `send`: each wallet pays a reference once, and the other wallets learn of it at their next reading.
