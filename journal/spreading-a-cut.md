# Spreading the work of a cut

## The problem

Seven validators on six cores, at 31,000 transfers a second, had a p99 of 0.2 s. It rose to between 1.4 and 3.7 s when the first cut was due. Every validator cuts at the same block.

We sampled the threads of one validator at 40,000 a second. Each cut added about 570 ms of CPU within two or three seconds:

| thread | ms | niceness |
|---|--:|--:|
| the chunker, which reads the chunk back | 150 | 3 |
| the cutter | 65 | 3 |
| the keeper and signposts | 85 | 10 |
| the archive's copy and its check | 270 | 10 |

Niceness does not keep that off a shared disk, or off cores that other processes need.

## The options

| option | why not |
|---|---|
| each validator cuts at another block | Chunks and seals must be the same everywhere (Z1). |
| each waits for a time that depends on its index | A seal needs a quorum, and the next cut comes after 3.3 s at the target. Each burst would stay as sharp. |
| a lower priority for chunks | [It gained nothing](stepping-back.md) in the simulator. |
| **a pause of 10 ms after each 4 MiB** | kept. It adds 0.64 s to a pass over a full chunk |

The pauses apply to the chunker and the archive. Both hurry while the validator catches up. The chunker also hurries when cuts are late, and the archive when the disk is short.

## What it gains

Not measured. On our crowded machine the p99 swung as much without a cut as with one.
