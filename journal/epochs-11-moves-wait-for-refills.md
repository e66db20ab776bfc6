# epochs-11: G13 keeps a thief in his seat while other members refill (open in part)

**How it showed.** In the review of G13. Four members admitted three, and a founder's move to a clean machine then waited for the newcomers' refills, which can take days.
In a network of two, no member could ever move. Before G13 both worked.

**Cause.** A move needs a quorum that stays with the whole history. A quorum of two is both.

**Fix.** Of two members, one that stays is enough, since both sign every handover. The rest is open. Liars cannot make it permanent: the robbed member is one of the f, so the others leave it a place.

**Tests.** `g13_of_two_members_one_can_move_at_a_time_and_a_lone_member_cannot` and `g13_liars_cannot_keep_a_thief_in_his_seat`. `g13_a_stolen_key_can_be_replaced_while_newcomers_refill` is expected to fail.

**Rejected.** Counting newcomers as staying, while more than f members are whole. A newcomer that joins from a snapshot lacks blocks of its own epoch too, and we could not show that an honest member
keeps each of those. A seat that is held for longer is a lesser harm than a lost block.

**A second design, on paper.** Count as staying every member that declared itself ready before this epoch began, since it holds this epoch's blocks. For the older ones, let more than f staying members declare anew that they are whole.
That frees the move in the test, but not after the committee has more than doubled, nor in a network of one. And a committee could then start with only f+1 whole members in place of a quorum, which is what [epochs-8](epochs-8-moves-lose-the-last-blocks.md) forbids. We did not build it.
