# epochs-11: G13 kept a thief in his seat while other members refilled

**How it showed.** In the review of G13. Four members admitted three, and a founder's move to a clean machine then waited for the newcomers' refills, which can take days.
In a network of two, no member could ever move. Before G13 both worked.

**Cause.** A move needs a quorum that stays with the whole history. A quorum of two is both.

The rule also asked too much of a robbed member. A quorum is needed so that an honest copy remains although f of it are faulty. The robbed member is one of those f, so its copy was never counted on. But the ledger could not tell it from a sound one.

**Fix.** Of two members, one that stays is enough, since both sign every handover. And a key change now says whether the validator is stolen or lost (`--stolen-or-lost`). Such a move needs no quorum that stays.
A member that says so falsely is one of the f by that lie. At most f members can be refilling after such a change, so all members that fear one flaw still move f at a time, and liars leave the robbed member a place.

**Tests.** `g13_a_stolen_key_can_be_replaced_while_newcomers_refill` was expected to fail. Its member now says that it was robbed, and the move that it made before must still wait.
The random mixes run twice more: `g13_a_quorum_stays_and_a_member_that_is_truly_robbed_never_waits`, and `g13_a_copy_stays_even_if_all_call_sound_validators_stolen`. Their first run is unchanged.
The planted bug is `any-number-called-stolen`. The simulator does not draw such changes. On real nodes only the commands of the guide make one, and nobody refills there.

**Cost.** A key change has one more byte, so its signatures and vectors have changed. `refilling` in `GET /v1/governance` is a map. An operator who calls a sound validator stolen uses up one of the f.
With three members or fewer f is 0, so a theft is beyond what they tolerate, and nothing changes. A lone member still cannot move: its thief is the whole network.

**Rejected.** Counting newcomers as staying, while more than f members are whole. A newcomer that joins from a snapshot lacks blocks of its own epoch too, and we could not show that an honest member
keeps each of those. A seat that is held for longer is a lesser harm than a lost block.

**A second design, on paper.** Count as staying every member that declared itself ready before this epoch began, since it holds this epoch's blocks. For the older ones, let more than f staying members declare anew that they are whole.
That frees the move in the test, but not after the committee has more than doubled, nor in a network of one. And a committee could then start with only f+1 whole members in place of a quorum, which is what [epochs-8](epochs-8-moves-lose-the-last-blocks.md) and the random mixes forbid. We did not build it.

**Review.** It found [epochs-35](epochs-35-the-last-copy-called-stolen.md). Otherwise such a move takes away only a copy that a liar could have destroyed anyway, and no later move or amendment counts on that member.
So a committee can now begin without a whole quorum, but only for want of members that count among the f. The old test's first move must still wait, and the first run of the mixes is as it was.
