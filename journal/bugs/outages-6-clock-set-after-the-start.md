# outages-6: validators that booted before their clocks were set stayed out of service for hours

**How it showed.** In a review of the fix for ports-3. After a power cut of eight hours the machines boot with unset clocks, and the time server then sets them. `/ready` blamed the clock, and would have done so for two hours. A restart ended it at once.

**Cause.** T2 took the setting of the clock for a suspect step. But the clock that it was compared with was known to be wrong, since it showed a time before the newest block. T5's restart led into the same state.

**Fix.** Such a clock may be set once, to any time that a start would have believed (T4).
Also, the `Timekeeper` lost a part of a microsecond at each reading while it ignored the system clock. It now counts whole ones.

**Tests.** `t4_a_validator_that_boots_before_its_clock_is_set_serves_as_soon_as_it_is`, `t4_a_clock_that_is_set_only_after_the_start_is_believed_as_at_a_start`, `t2_the_time_keeps_its_pace_during_a_step_however_often_it_is_read`.

**Cost.** None beyond that of a start. A clock that is slow, but shows a time after the newest block, cannot be told from a right one. If nearly all are like that, service still waits for a quarter of the step.
