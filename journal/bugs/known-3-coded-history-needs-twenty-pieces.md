# known-3: coded history is lost with too many archives

**How it showed.** By reading [the review of coded history](../review-of-coded-history.md). It named four ways to lose a coded chunk.

**Mended: pieces that were never compared with their chunk.** A member declared pieces, and dropped its copy, if the pieces agreed with each other. Pieces of other bytes can do that.
The coder and the deletion now code the copy, compare the roots, and replace pieces that differ. No copy goes while the archive lacks anything that a rebuild needs.
That costs one more pass of coding for each chunk. The test is `w18_no_copy_goes_for_sound_pieces_of_other_bytes`.
A program that codes wrongly every time is still not caught by its own member, since the log forgets a step's hash. Its declaration does not count towards the step's quorum, so it is one of the f.

**Mended in the manual only.** One page allowed a shared location that another forbade, and none said that a backup must copy chunks before pieces.
We tried to have a validator refuse a shared place. It can see a neighbour under the same prefix, but that may be its own former archive. It cannot see a second prefix, bucket or folder on the same disks.

**No fix exists for the rest.** A piece has a twentieth of its chunk's bytes, so 19 pieces cannot determine the chunk. In general, if any one archive is to be enough, each must hold as much as the history.
That is the uncoded default, and what the members vote to give up. Only the loss of more than f archives can lead there (X1).

**What it says now.** Such a chunk is [called lost](../dated-answers.md), and the rest stands among the assumptions of the promises.

**Test.** `w21_a_chunk_with_nineteen_pieces_is_called_lost_until_there_are_twenty`.
