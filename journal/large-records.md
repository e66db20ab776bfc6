# Execution records that do not fit in a message

**Problem.** A joiner fetches the execution record of each old block, and checks it against the hash in the record above. A record travelled in one
message of at most 16 MB. A transfer takes 9 to 20 bytes of it, and only the number of batches in a block is bounded. After a long outage a block can hold
over 0.8 million transfers. Its record could then never be fetched, so no later joiner would ever have a whole history. No run had met this: we found it by
reading the limits. The test that now guards it stores a record of 20 MB, and the old code answered with a message that the links refuse.

## Options

| option | for | against |
|---|---|---|
| Bound a block's transfers | It also bounds the executor's longest step. | It is a new validity rule in ordering, and the proposer must choose which batches to leave out just when the backlog is largest. It does not help a history that has such a block already. |
| Fetch pieces from one peer, and check the hash at the end | Little code. | Any liar can claim that any record is large, and feed false pieces slowly. That needs a bound on size, a timeout and a ban. |
| Believe the pieces' hashes from f+1 peers, as for snapshots | A known pattern. | 34 peers each read and hash a large record, for a hash that the asker knows already. |
| **Pieces that prove themselves** | No trust, no ban and no new timer. | It uses the `hazmat` module of the BLAKE3 crate. |

Only the last was built. BLAKE3 is a Merkle tree, so an aligned piece of 8 MiB is a subtree of the record's existing hash. Each reply carries one piece and the
hashes of all pieces, and the asker checks that they lead to the hash that it wants. The format on disk is unchanged.

One trap: smaller subtrees lead to the same root. A liar could send a true piece of half the size, after which no honest piece would fit. So every piece but
the last must have the full size.

**Why 8 MiB.** The peer reads and hashes the whole record for each piece, so small pieces cost it the square of the size. Ordinary records stay in one message, as before.

**Not shown.** The fetcher and the peer's side are each tested with records of 8 to 32 MB. No running network has made such a block.
