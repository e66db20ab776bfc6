# recovery-6: `/whole` answered before the member knew of its change of keys

**Found** as a lead that earlier tests and fixes had left.

**How it showed.** `governance wait` goes by the others. The member itself had not heard of the handover, and said `whole`. The manual then lets its operator drop the old key file, which a rebuild still needs (A5).

**Cause.** `/whole` went by the member's own epoch, which may be 5 s old.

**Fix.** While a change to its own new keys is pending, `/whole` first has a quorum confirm that the member is current (C9). It also refuses between the ledger's handover and its own.

**Test.** `a5_a_member_is_not_whole_until_it_has_learned_of_its_change_of_keys`.

**Cost.** One round trip for each such question.
