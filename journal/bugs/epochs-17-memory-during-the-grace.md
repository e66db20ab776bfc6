# epochs-17: the memory plan assumed a lower limit on deadlines while the former one was still honoured

**How it showed.** By reading G14. For up to twice the former limit, the ledger remembers as many ids as before, but the plan had already given their room to other parts, or had lowered its bound.

**Fix.** A plan that is made in that time, at the handover or at a start, counts the former limit.

**Test.** `g14_the_plan_keeps_room_for_a_former_limit_on_deadlines_while_that_is_honoured`.

**Cost.** The room is given back only at the next handover or start.

**Review.** Readiness still counted on that room: [epochs-30](epochs-30-ready-for-a-trade.md).
