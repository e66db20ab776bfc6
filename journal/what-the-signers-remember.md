# What the signers remember of a loss

**The problem.** A test from outside found six faults in [the loss block](the-loss-block.md). Two paid orders that had been called expired or rejected ([ebb-3](bugs/ebb-3-a-replaced-block-pays-an-expired-order.md), ebb-4). Four came from the rule that ends an acceptance, which compared dates (ebb-1, -2, -5 and -6).

[A later entry](commits-that-the-signers-keep.md) has replaced the rule for S15 that is described here.

## Do they call for eras?

We had resolved to build a larger design if the loss block still lost a payment. In that design, stopped members export what they hold, somebody merges that into a draft, and all sign it and go on under a new era number. We have not built it, for three reasons.

- **No payment was lost.** The test found none that an included member still held. ebb-3 and ebb-4 pay too much.
- **Eras have both faults.** Their draft takes "the highest certificate whose ancestors are all there", which is ebb-3. It is dated one longest deadline after every offered time, and that is ebb-4 if the limit was raised in the lost blocks. Eras tell two branches apart. These two faults are about what the *lost* branch had answered, and no data folder knows that.
- **Only the signers know it.** So either design needs the change below. It took about 250 lines. Eras would replace about 1,600, and change every signature.

Eras would have spared us the other four, since they have no acceptance that must end.

## What the loss block extends (S15)

| option | verdict |
|---|---|
| Always drop blocks without a commit certificate. | A receipt can rest on synced votes alone. After a power cut at the one member that has lost nothing, this voids receipts that it holds. |
| Drop them if f+1 signers have voted in a later round. | The same, whenever the others went on for a while. |
| Keep each signer's last lock. | A later rank does not say whether it extends the kept block. |
| Commit the block, and let the loss block void it. | Execution, chunks and the audit would all have to look ahead. |
| **Keep each signer's votes in elections.** | Chosen. A block is replaced only by a candidate with a lower parent, and a quorum votes for that. |

The first rule undid a block that f+1 had passed over. The model showed that f+1 honest validators have passed over each block that a final one replaces, and none over a block with its own commit.
We first recorded the parent's timestamp, and cut the branch once, at that time. That is wrong if two branches take turns, and siblings' timestamps need not follow their ranks. It now goes by rank, block by block.

### A sign is not a proof

That rule lost data ([tide-1](bugs/tide-1-a-merged-vote-undoes-a-final-block.md)). We had merged old votes on purpose so that they passed over more, and so had chosen to void a receipt sooner than pay an expired order. That was the wrong way round. And we had asked the model too little: a block that is final only through its child can have been passed over in a failed election.

| option | verdict |
|---|---|
| Drop the oldest vote, and merge none. | It mends the script. Failed elections still undo a final block. |
| Also let a later vote for the block's branch cancel the earlier, and ask for a quorum. | Sound with whole memories. A signer that is restored between the two votes has only the first. |
| Take S15 out. | Safe, and all of ebb-3 is back. |
| **A quorum has voted for a candidate and signed a commit vote, in one round.** | Chosen. It is a proof, and no part of it can be taken back, so forgetting is harmless. The format is the same. |
| Also follow a candidate through later elections, until one commits. | It would cover a replacing election that commits nothing. The signer must then track ancestors by digest. Not built. |

## How far it is dated (S14)

| question | chosen | rejected |
|---|---|---|
| A lost amendment has raised the limit. | Always allow for the highest limit, ten minutes. Rate caps are halved for twenty. | Only if a signer has voted in a later epoch. That spares most recoveries, and fails if the signers are restored. |
| Only one signer remembers. | Its claim counts, up to a day beyond that of f+1. A day covers a wrong time zone. | No bound lets one liar halve the caps for ever. The old rule, f+1, gave a wrong answer. |

Voters take the whole day's range. If each took only the claims that it had heard, a liar could tell each another, and no candidate would get a quorum.

## What ends an acceptance (S16)

The plan was to let the loss block name the acceptances that it answers. We worked that through, and did not build it:

- A member that is far behind or wiped has only handovers, so the names must be in those. That is up to 100 more parameters, which amendments must keep, or a new format in three languages.
- A voter can check only its own name, since a liar can give each peer another. So a lying proposer can leave f honest members out, and they need a second rule anyway.
- It does not mend ebb-6, where the acceptance is newer than the block. Letting a repeat inherit the old name brings ebb-1 back at a restored signer.

A member needs no name to know that a loss block is new. It has just seen all that the others hold, and none had one. So it notes that, and no date or pledge is compared any more.
Whoever misses that moment needs the second rule. Its signer says that it has never voted in the new epoch, and f+1 others deny the loss. Either sign alone would be unsafe: the first at a restored signer, the second with one liar.

**Not done.** The simulator still accepts only losses in which one member keeps the whole log. It now runs the real S16 and the real trail, but S15 drops a block only in ordering's scripts and on whole nodes.
