# A review of the archive and of the read path

It read the archiver, rebuilding, the audit, the cutter and the readers of chunks, and tried its suspicions on whole nodes.

## A final block without its QC

Three members were given the archive of a fourth, and accepted the loss. They stayed in "starting". A leader extends a block only with its QC, and only voting records held those.
A rebuild takes them only from its own objects. A seal had none if its validator was catching up, or its signer was away.

| option | verdict |
|---|---|
| a voting record in each seal, as before | It misses those cases. It also made seals of 9.9 to 124 MB, which were held in memory. |
| rebuild only as far as a QC is known | It gives up archived payments. |
| let a commit certificate stand for a QC | It lacks the draw and the next leader, so sync info and every rule that reads it would change. |
| **vote for the final block again (L9)** | It certifies nothing new. It begins only when a quorum shows that it lacks the QC, which takes `accept-loss`. |

A seal now has 3 kB. In one run, four processes under load were killed when just one had archived the first seal, with 397,883 transfers. All were wiped, and accepted the loss.
After 21 s all were ready, and the archives of the two others that we audited reached the same block. No join can help there, since it needs f+1 offers. So a validator now serves blocks
from its chunks under the first proof in its write log, up to 4 MiB of them.

## Also mended

| found | now |
|---|---|
| `accept-loss` ignored the archive if the folder had a vote, as every backup has. It undid 840 of 841 archived payments. | It takes the archive up into any folder. |
| With default settings, an upgraded validator never archived. Only a folder without cuts made its place in the archive. | A folder without a seal does. |
| A rebuild believed a seal of retired keys for cuts after their epoch, and with it any checkpoint. | It is refused, as in an audit. |
| Whoever could write to the archive could give a checkpoint the commit of another block, or plant batches under a block without a proof. | A join's check is used for the first. A batch needs a proven block. |
| One spoiled length could pull up to 4 GB of an object into memory. | Items are bounded. |

We had guessed that archives which end at different seals would halt the old code. With three small cuts they did not.

## Nothing found

Reading found no wrong answer in the filing of ids at the ends of cuts, in statements or in old balances, and no panic on a peer's pages. `audit --archive s3://` works, and is now tested.

## Limits, and what was not examined

- A crash and wipe of all, between a handover and the archiving of its cut, leaves a network that cannot go on. See [storage-81](bugs/storage-81-all-wiped-after-a-handover.md).
- A start waits for its replay, even when peers are up.
- L9 is not in the model check, and no simulator seed was made to reach it.
- Not tried: clock jumps on real processes, twins on one real bucket, a store that hangs in the middle of a rebuild, more than four validators.
