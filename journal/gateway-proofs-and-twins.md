# The gateway's final answers rest on the ledger, and it looks for twins

## Rejections

**Problem.** Five ways led to `RJCT` and then a payment (iso-3 to iso-6, known-11). Any code could make a rejected `Status`, and the veto came afterwards, as an attempt whose result nobody read.

**Choice.** A reason not to pay is a `Refusal`, which no report can print. It becomes a `Status` only together with a transfer that has used up the reference, with its verified receipt.
The one exception is a transaction that its own text makes invalid, which no gateway pays.

| option | verdict |
|---|---|
| Say `RJCT`, and add that no veto was made | Banks' programs read the code, and not the text. |
| Note the rejection first, and veto when possible | A passing fault then rejects for good what no report had rejected. That was iso-6. |
| Veto first, then note, then report | Chosen. The note only matters if an accepted loss undoes the veto. |

## Repeats with other ids

**Problem.** A transfer has one reference, and a transaction up to three ids (known-12, iso-1). A repeat that has lost its UETR cannot work out the first reference.

| option | verdict |
|---|---|
| Make the reference from the terms | Statements and returns go by the UETR, and two true payments may have equal terms. |
| Only a file in the outbox | Lost with the outbox, and unknown to a second gateway. |
| Use up each further id by a payment to oneself | Two or three transfers for each payment. Older payments have none, and many true payments share an `EndToEndId`. |
| Announce each message in the ledger, and read the others' announcements before signing | Left out at first, since every message waits for a second receipt. [Added later](#rivals-and-other-wallets). |
| Hashes of the ids in the memo, and an index of the proven debits | Chosen. The memo also lets the other bank find a payment by any id. |

A twin gets `PDNG`, and not `ACSC`: one payment without a UETR can be the twin of two with different UETRs, and only one of those is paid.

The index holds no outcomes. Each hit is looked up in the ledger, and each run checks that the ledger still has the last debit that was read. So an accepted loss costs one more reading.
Our first version trusted a reading "from the start" even if a line within it was damaged. The test with a hole in the file showed that, and such a reading has a line at each end.

**Cost.** In seconds, on three busy cores that also ran four validators. The builds ran in turn, three times, and the new one has the new outbox too.

| run | b1e7e849 | with the index |
|---|---|---|
| 5,000 payments | 8.2, 6.0, 6.4 | 7.4, 8.9, 7.1 |
| one payment, next after those | 2.2, 1.7, 1.9 | 4.5, 4.7, 3.8 |
| one more | 1.8, 1.8, 1.7 | 2.9, 2.7, 2.2 |

50,000 took 25 s with `-Xmx1g`, and the next run 12.5 s, once each.

## Rivals and other wallets

**Problem.** The index shows what has been paid, and not what another outbox is about to sign. Two gateways that started together, with 200 transactions in one form each, paid 400.

We compared the options by reading, and built the last.

| option | verdict |
|---|---|
| A claim in the ledger for each id | Needs a new rule, and true payments that share an `EndToEndId` would reject each other. |
| Only messages without UETRs announce, and then wait out every other run's orders | Free for most, but each such message waits a minute or more, and misses its cut-off. |
| Whole runs take turns, as `pay-file`'s do | A killed run would hold up every message, and each needs a second marker. |
| Each run announces a hash for each transaction, and only a twin yields | Chosen. The log orders the markers, and the ledger's time ends them. |

The hash covers the salt, the terms and an id, so it links only twins. Under another salt nothing can be compared, and all that could be a twin yields.
A run does not announce what it already knows that it must yield. Otherwise two runs that are both repeated every minute could hold each other back for ever.
Our first version did not recognize its own markers, since a hold's leg leads to no wallet. The tests of rivals showed that.

**A new wallet.** The gateway reads the debits of all the bank's wallets into the same index. The hard part is to know them.

| option | verdict |
|---|---|
| An account whose key comes from the salt, as a register | Locks a reserve of the bank's money unasked, and a new salt hides it. |
| Refuse a message that is older than the wallet | A new wallet is funded before it is used, and a repeat often has a new `CreDtTm`. |
| Pay nothing until a setting lists the bank's wallets | Stops every first message of every bank. An operator who forgets the old wallet would list only the new one. |
| A file beside the handovers that lists each bank's wallets, and a setting for other machines | Chosen. A changed `key` and `outbox` is safe with no further step. |

**Cost.** In seconds, on four busy cores that also ran four validators. The builds ran in turn, three times.

| run | 922273b3 | with announcements |
|---|---|---|
| one payment | 3.3, 5.7, 3.1 | 4.2, 5.4, 4.4 |
| 3,000 payments | 7.5, 9.2, 4.6 | 10.5, 8.7, 9.8 |
