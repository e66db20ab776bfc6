# outages-13: no validator could join while the ledger's time was ahead

**How it showed.** In the review of [outages-1](outages-1-blocks-dated-in-the-future.md). With the ledger an hour ahead, an amendment that admitted a validator never took effect.

**Cause.** A validator believes a lead only if a quorum's pings show it (T6), and members ping only members. So a guest blamed its clock, never counted as caught up, and never declared itself ready (H7).

**Fix.** A guest that is far ahead of its system clock pings the members once a second, and a member answers a guest's ping with its own.

**Test.** `t6_a_member_is_replaced_while_the_ledger_is_an_hour_ahead`.

**Cost.** A guest may send one more kind of message. The answer is no larger than the question.

**Rejected.** Letting a guest believe the blocks alone: with a clock that is behind, it would declare itself ready in the middle of catching up.
