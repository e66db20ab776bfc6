# ebb-6: a repeated acceptance halts a bare quorum

**Found by** a test of the accepted loss from outside, on real processes.

**How it shows.** Three members accept a loss without the fourth. One crashes after it has signed the handover, and before it has stored it. Its operator takes the manual's steps again, although a start would have done. Nothing is paid, also after a restart of all. When the fourth returns, payments go on, but stop again with one member down.

**Cause.** That of [ebb-2](ebb-2-a-member-misses-the-loss-block.md): the new mark has no pledge in the epoch that has ended. And this member ignores the fourth, so no quorum can ever deny the loss to it.

**Fix (S16).** That of ebb-2. It then declares its loss, and that handover lets the fourth member back in.

**Left, and no fix is safe.** If it has voted in the new epoch before it goes back and accepts again, it has truly forgotten. With f others down, that is one fault too many, and all must take the steps again. Take four members, with A down and D the one that has accepted again.

1. B and C have all that is final.
2. A, C and D made a block final that B has not heard of, and C lies.

B and D see the same in both. To go on would fork the log in the second, with one liar, and B's operator has accepted no loss. The same holds for a member that has only missed the loss block, if its signer has lost the time that would show this.
The marked test is `s16_a_member_of_a_bare_quorum_may_accept_a_loss_again_after_it_has_voted_in_the_next_epoch`.

**Test.** `s14_a_member_of_a_bare_quorum_may_accept_a_loss_again_after_its_block`.

**Cost.** That of ebb-2.
