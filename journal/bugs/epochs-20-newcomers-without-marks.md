# epochs-20: newcomers that had no mark declared themselves ready, and halted the next epoch

**How it showed.** In the review of [epochs-1](epochs-1-old-quorum-forks.md), whose fix had caused it. Two newcomers were given their key files and not their marks. They followed, and declared
that they were ready. In the new committee of five, each then waited for a quorum of the others (S8), and a healthy network stood still for good. Keys that succeed others come with no mark at all,
so every move of such keys to a clean machine also used up one of the f.

**The cause.** Only a member could replace a lost mark, and nothing kept a guest without one from asking for a seat.

**The fix** is rule S9 in [ordering](../../docs/spec/ordering.md#safety). Such a guest polls the members once, as a reader's validator does. A quorum's fresh answers show that the epoch has not ended,
so it cannot have signed in the next. It writes a mark that says so, and only then declares. Newcomers therefore need no mark.

**What I did not do.** The date of a recent block would have been simpler, but P1 would then rest on the guest's clock. Only to hold the declaration back would have left the amendment waiting for an operator.

**The tests** are `s9_newcomers_that_were_given_their_keys_but_not_their_marks_vote_from_the_start`, on real nodes, and two more `s9_*` in the validator's crate.

In a trial, 720 simulated runs with handovers gave no newcomer a mark. Two ended in a halt. In both, the members had gone without a newcomer that was still catching up, so it took its seat with no mark,
and f others then lied or lost theirs. That is more than f, and S8's known price.

**The cost.** Members answer one more small request from guests. No format has changed.

**Review.** Four real nodes lost their marks one after another, half of them with their folders, during key changes and amendments and under load. Each was restarted as soon as it was ready, and nothing was lost. S9 now has three planted bugs.
