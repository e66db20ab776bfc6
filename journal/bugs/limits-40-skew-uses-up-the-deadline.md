# limits-40: the skew could use up all the time that a deadline may have

**How it showed.** Two wide seeds with four validators, at a048d67. Both had a `max_deadline_ahead_ms` of 10 s and a `max_clock_skew_ms` of 5 s.

- In 221147 two clocks were 5 s ahead, and block time followed them. Transfers expired, and no receipt came for 16.7 s.
- In 220689 the founders' clocks were 2.5 s behind. Two newcomers were whole and kept declaring, but never counted as ready.
  The simulator's declarations last for 8 s, which was probably too far for those founders.

**Cause.** Clients, amendments and declarations date their deadline at half of the limit. Nothing compared that with the skew, or with the time that ordering takes.

**Fix (G5).** `check_workable`, which judges genesis and every amendment, demands that half of the limit covers all of these:

| part | why |
|---|---|
| two skews | A voter's clock may be one ahead of the sender's, and a lying leader may date its block another ahead of that. |
| two orderings, each of both intervals and 1 s | The deadline is compared with the date of the block that takes the batch in. A handover drops the blocks after the last, so the transfer begins again. |

That is 8.1 s with the defaults for four validators, 9 s for 100, and 40 s at the most. The deadline is then never too far for a clock that is one skew behind, either.
The 30 s at which a declaration's lifetime is capped cover the largest need, which is 20 s. A change of leader is left out: a transfer may expire then, and declarations are repeated every 2 s.

**Tests.** `p6_a_limit_on_deadlines_that_the_skew_can_use_up_is_refused`, and a row in the ledger's table of unworkable amendments.
Wide seeds and the simulator's amendments raise a limit that would now be refused to the least that is accepted, so they run at the very margin. Both seeds hold with that.

**Cost.** Fewer parameters are accepted. An amendment that adds members to a network at the margin may have to raise the limit too.

**Review,** by reading only. The least limit never rises when members leave, so it cannot keep a liar in, and the range always allows a limit that passes.
The former expected failure keeps both of its cases, and adds the exact margins. The simulator changes only limits that are now refused. Nothing was found.
