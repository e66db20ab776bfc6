# Signers keep commits, and not their word

**The problem.** After a loss, the highest kept block may have a quorum's votes and no commit. If it became final, it has receipts, and must run. If the lost blocks replaced it, its orders were called expired or rejected, and it must not ([ebb-3](bugs/ebb-3-a-replaced-block-pays-an-expired-order.md)).
[Two earlier rules](what-the-signers-remember.md) let signers *say* what they had voted for. The first lost data. The second needed a whole quorum's word, and failed in seven ways: a liar, a member left out, a lost file, a restart between two votes, a commit vote without a vote, an election that committed nothing, and 64 later elections.

Each of those is a shortage of witnesses. A word needs many, since one may lie.

## The options

| option | verdict |
|---|---|
| Say "expired" only on evidence that no loss can undo. | There is none for an order in a certified block. Even if all members agree, one can be restored to the moment at which it held that QC. Such an order would stay "not known" for ever. And "rejected" has the same fault. |
| Have every election carry the batches of a block that may be certified. | They would have to run with that block's time and order, so a block would be safe after one round of votes. With liars that takes about 5f members. |
| Never run a kept block that has no commit. | It voids receipts whose batch a member still holds, against P2. |
| Give a receipt only once the commit is synced, and then do that. | One more sync in every payment. And it still voids the receipts that a lost member gave. |
| Let f+1 signers say that they saw a commit. | Better than a quorum, but one member that is left out can still be too many. |
| Keep only headers and certificates. | A block's digest covers its body, so a header proves nothing. Certificates alone miss an election that committed nothing, and have no date to tell them from an undone epoch's. |
| **Keep the commit itself.** | Chosen. |

## The rule (S15)

A validator gives its signer each commit that holds an election's winner. The draw shows that, since only an election changes it. After a loss, a pong shows the one that conflicts with the highest block. Anybody can verify it, so one signer is enough, and a liar gains nothing.

One commit covers all. A block with a commit certificate of its own is extended by every later QC. So the two branches part above the last such block, and the next commit holds the whole difference.

This deleted the trail of votes, its ballots, and the count of rounds. The roll call gained one condition: each member must have answered *about the highest block*, which it may first have to learn of. That can cost one more ping, 0.4 s. We first asked that only in the roll call, and then saw that a liar could show its QC just afterwards. A member hands what it learns to its own signer, so a restart waits for nobody.

The same commits prove a time. The first of each day is kept too, so one signer now dates the loss block however far ahead the lost blocks were ([ebb-4](bugs/ebb-4-a-rejected-order-outlives-the-loss-block.md)).

## What we got wrong

A test from outside broke the first form three times within half an hour.

- We told this epoch's commits from an undone one's by their dates, and compared heights and rounds. That [lost data](bugs/flotsam-3-a-lost-epochs-commit-undoes-a-receipt.md). A commit now counts only by a parent's digest.
- We sent each commit [only once](bugs/flotsam-1-a-signer-that-restarts-misses-the-commit.md), and thought that some signer would always get it.
- An epoch [could have no commit](bugs/flotsam-2-an-epoch-without-a-landmark.md) to date it.

The first fix made each member fetch the highest block before it answered for it. A simulated crash then fell inside the longer roll call, and stopped payments for 26 s. So a member now says where its commits end, and is not asked about any block beyond that.

## A signer whose disk is full

We took it that a signer which cannot keep a commit does not vote either. A full one does, since its mark is written in place ([jetsam-1](bugs/jetsam-1-a-full-signer-bars-lookups.md), [jetsam-2](bugs/jetsam-2-a-restart-forgets-the-commit-that-a-full-signer-lacks.md)).

| option | verdict |
|---|---|
| It refuses to vote, or receipts wait for it. | A full disk would then cost payments, against a fault that also needs an accepted loss. |
| Note the height up to which it has all, and find the later elections at a start. | Those blocks may have left the write log by then. |
| Sign "expired" once the commit is in the data folder. | That folder is what a loss takes. |
| **Save the waiting commits in the data folder.** | Chosen. It covers restarts, for any cause and length, but not a rejection whose folder is lost meanwhile. |
| **Reserve room at the signer.** | Chosen too. It covers that rejection and keeps "expired" going, but only for 4 MiB. |

## How we know

- The model checks that no later QC or candidate passes over a final block. So a block with a final sibling was never final.
- Ordering's scripts now run real losses: random faults, a backup, more faults, and then all go back, with one signer left. The loss block must go on from the lost log, and keep all of it that is certified. 4,000 seeds held, and 166 of them had a replaced block.
- The simulator runs the real rule, but its checks still know no undone receipt, so it never drops a block.

## Costs

- One file and two syncs at the signer after each election and each handover. No vote waits for them, but a signed read can.
- Up to 64 MiB or 4,096 files there. A commit is cut to its last 640 KiB, which is about 18 full blocks among 100. Only a catch-up or a long stall makes a longer one.
- A start after `accept-loss` reads those of its epoch.
