# epochs-10: an amendment counted a clean machine as holding the whole history

**How it showed.** In the review of G13. An amendment replaced a member's governance key and removed another member. The first declared itself ready, and then moved to a clean machine.
The amendment took effect with two whole members where G10 demands three, and the clean machine no longer counted as refilling, so further moves did not wait for it.

**Cause.** A move voids its member's declaration, but looked for it under the present governance key. The amendment keeps it under the next one.

**Fix.** The member is found by its link key.

**Tests.** `g9_a_move_voids_the_declaration_of_a_member_whose_governance_key_is_being_replaced`, and the random mixes in `governance::mixes`, which held for 3,000 seeds.

**Cost.** None.
