# epochs-30: a validator was ready for an amendment that spent the memory of a lower limit on deadlines at once

**How it showed.** In the review of [epochs-6](epochs-6-ready-without-the-memory.md) and [epochs-17](epochs-17-memory-during-the-grace.md), and then in a test of the plan. One amendment lowered `max_deadline_ahead_ms` and raised `max_new_accounts`.
A validator at its least setting declared itself ready, and after the handover its plan did not fit that setting.

**Cause.** The plan counts the former limit while that is honoured (G14). Readiness counted only the new one.

**Fix.** Readiness counts the greater of the two, and so does the rise that `governance show` prints.

**Test.** `g14_the_plan_does_not_trade_a_lower_limit_on_deadlines_for_more_accounts`.

**Cost.** Such a trade takes two amendments, or a higher setting.

**Review,** by reading only. Readiness and the plan of the next epoch now count the same limit, and no amendment passes while a former one is honoured (G14), so three limits never overlap. No older test was changed.
Its sibling for rate caps is [epochs-38](epochs-38-ids-outlive-their-rate-cap.md).
