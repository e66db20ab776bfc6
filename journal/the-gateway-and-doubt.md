# The gateway turns no doubt into an answer

**Problem.** Seven bugs had one root (swift-3, -5, -7, -9, admitted-12, -13, -21). Where the gateway could not tell a copy of a paid transaction from another payment, some exception chose: a later date, today's wallet of a bank, or a difference in one field.
A wrong `RJCT` costs as much as a second payment, since its documented cure is a new UETR.

**Choice.** A transaction's own entry answers. Otherwise it is `PDNG` if its key is paid, if it has a twin, or if its ids or amount are too damaged to look for twins. Only what is left is paid or rejected.

| option | verdict |
|---|---|
| Mend each exception, as each bug's report proposed | Reading found two more cases that those fixes miss (suspect-1 and -2). Any field of a copy can change. |
| Keep `AM05` for another amount under a paid UETR | That is one changed field of a paid transaction, like any other. |
| No exceptions | Chosen. The sender learns of a reused id by `PDNG`, whose text says to give only new ids. |

A rejected key still gives `RJCT` to whatever comes under it, but only after the search for twins. A copy that loses its UETR can land on a key that some other transaction was rejected under.

## After an accepted loss

| option | verdict |
|---|---|
| Drop the marks. Each `RJCT` stores its aliases' first keys, and an undone holder stops all that share the alias | Less code, and it covers swift-7 and -9. But a rejection and its cure share an alias. After a loss the undone cure could never be repeated, and two tests of losses assert that it can. We compared it by reading. |
| Keep the marks, read aliases from the ledger alone, and give new marks a companion | Chosen. Only a rejection by an earlier release then holds up more than its twins. |

## Old answers

The `AM05` that an earlier release gave must be given again, though this one would not give it. Three releases stored it in three ways: a file, a payment to itself under a hash of the memo, and a note. All are looked for. `eaedd3b` stored nothing, so its `AM05` is now `PDNG`.
So is the rejection of a transaction with no id at all. Its note has only the amount, and would answer for the copy of any payment of that amount.

**What we got wrong.** We first took a payment in the gateway's own book for the bank's if its memo matched. But another firm sees that memo in a proposal, and one key of a policy can claim the UETR for another order. A wallet that `other_wallets` lacks now gives `PDNG`.

## The test

`DoubtsTest` pays five transactions, one for each kind of ids. It changes each of 16 fields in up to six ways, and each pair of fields, and keeps the over 4,000 copies that still share a key or an alias, or are damaged.
None may be rejected, and no money may move: with a book and from before it, and again with an empty folder and a moved wallet.
A copy that has lost its key and has another sound amount, or has only other ids, is a new payment. Nothing can tell it from one.

## Cost

Seconds for a whole run, on three cores of a shared and very busy machine that also ran four validators. The builds ran in turn, three times, and every answer was checked.
The new build has the new outbox too, so this does not show the gateway's change by itself. It shows no slowdown beyond the noise.

| message | a2ceeff6 | now |
|---|---|---|
| one payment | 2.8, 2.1, 1.6 | 2.2, 2.0, 2.0 |
| 5,000 payments, each with three ids | 6.5, 5.5, 5.2 | 3.4, 3.9, 3.9 |
| their repeat | 5.9, 6.1, 4.5 | 4.8, 3.7, 3.0 |
| 1,000 rejections | 3.7, 4.6, 3.7 | 4.7, 3.4, 2.9 |
