# ordering-13: full blocks excused a censor, if a block could not hold one batch of every author

**How it showed.** In a script with seven validators and blocks of three, a leader left one author out for as long as the others kept its blocks full.
Legal parameters allow the same with 65 validators or more, since `max_block_certificates` may be 64. The default is safe.

**Cause.** A full block excused the leader toward every author with at most one certificate fewer in it than any other. If each had one, that included those with none.

**Fix.** An author with none is excused only for certificates that are no older than the block's newest, since an honest leader takes the oldest first.
It did not quite: it took each author's by their expiry, and a liar could have used the difference to draw a complaint. Now it takes them by age.

**Tests.** `l4_blocks_that_are_too_small_for_every_author_do_not_excuse_a_censor` failed before. `l4_blocks_that_are_too_small_excuse_a_leader_that_takes_the_oldest_first` is its control.

**Cost.** A leader sorts each author's waiting certificates for each block.

**Review.** A leader that gave every author its share of full blocks could still hold all of them back, or one batch for good. That is [ordering-15](ordering-15-full-blocks-excuse-a-slow-leader.md).
