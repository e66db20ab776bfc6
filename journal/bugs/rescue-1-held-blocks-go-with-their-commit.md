# rescue-1: blocks that were held in full went with their incomplete commit

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** The only member that kept its folder was catching up. It had executed 126 blocks, but its next proof after block 31 was for block 152. `--drop-incomplete` undid 29,100 of its 36,000 payments, and said nothing.
At first we only made the command refuse without `--even-held`. That saved no payment.

**Cause.** Catch-up joins commits under their last proof. Ordering can go on only from a block that has a proof of its own.

**Fix (S12).** The manual has the members run together before they drop anything, so all come to wait at the same block. Each that has accepted the loss now sends a commit vote for the last complete one, and a quorum's votes are its proof.
That block is final already, so nobody has to agree on anything, and a vote for it is safe at any time. The command then finds a proof there.

A checkpoint inside the commit carries the blocks up to the old proof, and a start stores those again. So the command shortens that too, in the folder and in the archive. Before, it refused such a folder.

If too few had accepted the loss, or they were stopped within a second, the command still refuses. It now leaves the loss accepted, so the members only have to run once more.

| weighed | why not |
|---|---|
| Certify the block after the drop, as L9 does. | The others could go on from the earlier proof meanwhile, and two branches would be final. |
| Operators pass signature files around. | No change to the core, but two more rounds of calls in an outage. |
| Catch-up sends a proof for every few blocks. | It only bounds the loss, and costs every catch-up. |
| Any member that waits for a batch votes. | Its signer would sign any commit vote on request. Now it does so only after its operator's consent, and until the next pledge. |

**Tests.** `s12_no_payment_that_a_member_holds_in_full_goes_with_an_incomplete_commit` had the mark. It used `--even-held`, and now follows the refusal's advice, and asks every member, also after a rebuild.
`s12_no_payment_held_in_full_is_dropped_after_a_checkpoint_inside_that_commit` and `s12_a_final_block_gets_a_commit_vote_only_between_an_accepted_loss_and_the_next_pledge` are new.

**Cost.** One new request to the signer, and a signature a second while a recovery waits for blocks. No new message or format.
