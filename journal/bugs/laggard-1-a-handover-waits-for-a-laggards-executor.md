# laggard-1: a handover waited for the executor of a needed laggard

Tests of [long lags](../a-lag-without-a-wall.md) from outside found it, and later porter-1, which has the same root.

**How it showed.** With a third down, an epoch ended while one survivor lagged. Nothing was paid until that member had joined from a checkpoint: 5 to 9 s with a tiny ledger, and without a bound with a large one.
If another member was restarted just then, the laggard did not even join, and payments stopped for over 46 s (porter-1). A validator that starts at its epoch's last block executes nothing, so it told nobody that the epoch was over.

**Cause.** A handover needs a quorum's signatures, and a member learnt what to sign only by executing. Receipts and joins had long rested on f+1 members.

**Fix (H1).** With each share, a member sends the handover itself to those who have said that they lag. A laggard signs it once f+1 members have sent the same bytes, if it has itself committed and synced that last block.
It then votes in the new epoch, and executes the old one's rest from its own disk. No signed format changes. `a2ceeff6` never says that it lags, so it never gets the new message.

Two earlier rules only shortened that wait, and are gone: holding declarations back for 20 s ([snail-1](snail-1-a-laggard-passes-a-declaration-on.md), [snail-3](snail-3-a-change-of-keys-waits-without-a-bound.md)), and joining at a lead of 5 s ([snail-4](snail-4-a-member-awaits-itself.md)).

**What we got wrong.** The first draft still stopped payments for 6.1 s, for two reasons. It is now 1.2 s, which is what the run has without any change of keys.

- A new epoch does not know at once who is needed, so the laggard joined and restarted just after the handover. Its need now outlasts the epoch by 10 s.
- The last block was no longer in its memory, so it did not know who leads on (S13), and forced an election. The newest 256 blocks' votes are now kept beside their headers.

| option | why not |
|---|---|
| Sign on f+1 valid shares, with the handover from any one peer | It is as safe, but costs signature checks, and a liar's handover must be decoded first. |
| Let f+1 sign a handover | Clients and releases would have to believe another format. |

**Tests.** `p6_holds_when_an_epoch_ends_while_a_needed_member_with_a_thin_link_lags`, which was marked. `h1_a_needed_member_signs_one_handover_after_another_far_ahead_of_its_executor`, `h1_a_laggard_signs_although_another_member_restarts_at_the_epochs_end`
and `h1_a_laggard_signs_the_handover_that_over_f_members_state_if_it_ends_its_own_log`.

**Cost.** Each member sends each laggard the next configuration twice a second, until the epoch has ended. A handover now shows that an honest member has executed the last block, and no longer that f+1 have.
If fewer than f+1 members keep up and answer, the handover waits for execution, as receipts then do.
