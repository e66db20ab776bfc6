# Upgrading by replay

Version 2 changed the data folder, the archive and the place of the voting key at once. What users had stored had to open, whole.
[The manual](../docs/compatibility.md) has the steps. This says why they are so.

## Replay, and not a rewrite of the files

Chunks and checkpoints are a function of the log, and must have the same bytes everywhere. A converter that wrote them itself would be a second copy of that logic.
So the old blocks go through an ordinary replica, and each result is compared with the old execution record and the signed results. The same run is a test that the rules of execution have not changed.

One run with the debug build, in memory, on a busy machine: 9,666 blocks with about 1.5 million transfers of 483 bytes, 770 MB, nearly all in the archive.

| | time | most memory |
|---|--:|--:|
| the first run, with five chunks made and archived | 10.8 s | 373 MB |
| a second run | 1.2 s | 113 MB |

That is about 140,000 transfers a second. Replay, cutting and archiving share one thread. So a network at the target rate would never be caught up with, and one at 50,000 a second needs about half of its own age.
We left it so. The next step would be the validator's own three threads.

## Finding the old records

| option | why not |
|---|---|
| keep the old index's code | It is the runs, branches and rebuilds that we had just deleted, and it can be damaged itself. |
| read the segments in order | A validator that joined from a snapshot wrote its history backwards, and repairs lie anywhere. |
| an index in memory | It grows with history. |
| **scan into a `redb` file** | Chosen. It took 7 MB for those 770 MB, and a second run scans only what is new. The archive is read twice. |

The plan had each member convert in its turn at maintenance. But old files only grow, and a segment is in the archive before it leaves the folder. So the reader needs no lock, and the old validator runs on.

We first meant to list the archive and take every object, since all records are authenticated. That is wrong after `accept-loss`: another version of a segment can hold an abandoned fork, with valid proofs.
So blocks come only from the objects that the folder calls its own. Batches prove themselves, and may come from any folder in the catalog.

## Ending a local network's log

`localnet` has no old program to run. We could have let it sign a handover from nowhere, but every audit would then need an exception. Instead it adds an ordinary block, with an amendment and the declarations.
It puts that block on the highest certified one in any voting log, and not on the last stored commit: a receipt needs only commit votes, which no disk has to have recorded as a commit.

## Under load

`scripts/compatibility/upgrade-check`, four validators and the clients on four shared cores, one run each:

| way | old build | receipts checked | pause |
|---|---|--:|--:|
| members, at 5,000 a second | 0ee91255 | 137,400 | 2.9 s |
| localnet, killed at 5,000 a second | 0ee91255 | 89,100 | 4.4 s |
| localnet, killed at 1,000 a second | eaedd3b4 | 10,500 | 3.2 s |

## What we got wrong

- In an epoch of version 1 the new build ran a stand-in that ignored everything. So a validator that had missed the handover never learned of it. It now runs a follower that is cut off from its peers' messages.
- The reader took its handovers only from the old folder. Suppose a validator had committed a block beyond the last, and got the handover later from its peers. Its next start would have replayed that void block as the first of version 2.
  No stored sample had such a block, and we found this by reading. A test now writes one.
- The last old signatures were staged and never synced.
- A validator without a signer forgets at the restart that a join makes. With another that had missed the end, a network of four halted. That is S8 at work, so the steps set up signers first.

## Older builds

eaedd3b4 lacks `max_new_accounts` in all that it signed, and one byte in key changes. We could have given such configurations two encodings, one to sign and one to store. Instead the decoder looks four bytes ahead:
a currency's letters cannot be mistaken for a count. So there is one encoding, and the SDKs only leave a field out.
Its wallets' sequence numbers and its key changes followed other rules, which the ledger keeps for its epochs. We did not keep its looser checks of parameters.

77cd8910 cannot be upgraded. It has no governance keys, no recovery keys for issuers and no handovers. We would have to invent the keys that control the network and its money, and no client that trusts its genesis could verify that step.
Its batch headers, and so all its block hashes, have other bytes too. Its saved receipts still verify, which took 130 lines.

## From version 2 to 3

Version 3 changed blocks and checkpoints, but not chunks. So we could have kept the chunks and the table of cuts, and converted only the last checkpoint. That saves the second copy of history.
But every old cut names an old checkpoint by its hash, so a rebuild from the archive would have needed the old checkpoint's writer for ever, and the first rolling checkpoint would have depended on which old one a member began from.
Replay needs neither. The records of format 5 are framed like those of format 4, so the only new reader is the one for chunks, of about 80 lines. The new archive has its own folder, since the old validator still writes seals under the same names.
