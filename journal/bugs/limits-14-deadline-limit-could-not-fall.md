# limits-14: `max_deadline_ahead_ms` could never be lowered, so one mistaken amendment raised the memory needed for good

**How it showed.** By reading. Lowering had been forbidden, because it stalled transfers in flight for 43 s.

**Fix.** G14. Validators honour the former limit for its own length once more, and then hold deadlines at that point until the new limit has caught up.
The epoch cannot end before then. So the check that clients make of a saved receipt stays true as it is, and no SDK changes.

**Tests.** The two `g14_` tests (protocol, ledger), and `transfers_with_long_deadlines_go_on_when_the_limit_is_lowered` (node). The row that required a lowering to be rejected is gone.

**Cost.** After a lowering, amendments and key changes wait for up to twice the former limit: 20 minutes at the very most. The governance state has one more field.

**Review.** Ids are remembered until their own deadlines, whatever the limit, so a lowering lets nothing be paid twice. The old row tested the ban that was the bug, and its successor tests the lowest value.
New and idle clients are not covered: see epochs-14.
