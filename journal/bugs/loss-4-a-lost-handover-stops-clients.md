# loss-4: a member that is left out hands its lost handover to clients

**Found by** an attempt from outside to break [the new recovery](../accepting-a-loss.md).

**How it showed.** It said `left out`, and the validators went on. But every `send` failed with "two valid handovers for one epoch", even after that member was stopped.

**Cause.** It withheld its log, but not its handovers.

**Fix.** H11 covers both. A validator that reaches too few peers therefore gives its handovers only 3 s after its start, and then gives a lost one too. **That part is still open,** and [the decision on witnesses](../witnesses.md) says why. `h11_nor_does_it_give_a_lost_handover` is marked.

**Test.** `losses::h3_a_member_that_returns_with_lost_handovers_harms_nobody_and_gives_no_void_receipt`.
