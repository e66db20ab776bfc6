# limits-3: a handover slowed a refill to three blocks a second, so the next amendment was stuck

**How it showed.** Two members were replaced one after the other, after 200 s of history. In two seeds of ten, the first newcomer passed 141 blocks in 39 s.

**Cause.** A refill reported each missing block once. The handover replaced the validator, which forgot those reports. Only the first block was reported again, so each cost a round trip.

**Fix.** The window reports its blocks and batches again every 20 steps, whatever its progress. That also covers reports that were dropped for lack of room.

**Test.** `a_refill_keeps_its_pace_across_a_handover`. All ten seeds hold.

**Cost.** Up to 1,024 more reads of blocks in every 20 steps of a refill or a scrub.

**Review.** In 24 seeds a wiped validator came back, with a lead of 2 s for joins, and was crashed or cut off again at each of three handovers. All held.
