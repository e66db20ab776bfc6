# warden-4: `--even-held` undid proven payments

**Found by** a test of the operator's tools from outside, on real processes.

**How it showed.** The blocks that the members could execute ended a cut, inside a commit that was not complete. `--even-held` advised moving the folder aside. It then went back to block 0, although every backup had blocks 1 to 24 with their proofs.

**Cause.** A rebuild took the cut's blocks from its chunk, which has no proofs, and then skipped the older ending that had them. A drop keeps only what is proven.

**Fix.** The command no longer gives that advice. It resets the mark, and has the members prove the cut anew (S12), which undoes nothing. A rebuild also takes an ending's proofs for blocks that a chunk has brought.

**Test.** `a3_an_older_endings_proofs_are_taken_for_the_blocks_of_an_unsealed_chunk`. The new advice was checked on real processes, by the script that found this.

**Cost.** One more start of all members.
