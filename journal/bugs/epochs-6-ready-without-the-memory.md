# epochs-6, limits-27: validators declared themselves ready for parameters with which they could not start again

**How it showed.** With `memory_mib = 8192`, an amendment raised `max_deadline_ahead_ms` to 300,000. Payments worked. After a crash, all four validators refused to start.

**Cause.** Readiness checked only the version. Memory was planned only at a start, where a shortfall was fatal, and first for genesis whatever had been amended since.

**Fix.** A validator withholds its declaration while the pending configuration would not fit at the smallest sizes, and logs the setting that it needs. `governance show` prints the rise.
A start plans for the newest handover in the data folder, and refuses only genesis. Each handover plans again, and sizes dissemination's queues anew.

**Tests.** `a_validator_without_the_memory_for_an_amendment_is_not_ready_but_can_still_start`, and `a_running_validator_shrinks_its_queues_to_make_room_for_an_amendment`.

**Cost.** An amendment waits for operators to raise their setting.

The other sizes, and guests, followed [later](limits-27-sizes-fixed-at-the-start.md).

**Review.** It found [epochs-30](epochs-30-ready-for-a-trade.md).
