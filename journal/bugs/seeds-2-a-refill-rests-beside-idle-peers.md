# seeds-2: a refill rested for 20 s after its sources were back

**Found** by the simulator's campaign at 922273b3: in coded seeds 22000769 and 22000800 of four, a change was stuck for 40 s.

**Cause.** Every archive was out for 20 s while newcomers fetched their pieces. A chunk of which nothing has come for that long gives its place to others, and was then not tried for 20 s, even if no other waited.
So the newcomers stood still for 15 and 17 s beside peers that had everything.

**Our wrong guess.** We blamed the drill, which harmed the archives at that very moment. But it began only because the run had failed. It no longer does.

**Fix.** Such a chunk comes after all others for those 20 s, and is tried after 2 s if none waits.

**Test.** `w10_a_refill_goes_on_as_soon_as_its_sources_are_back` failed before, with 14 s. With this fix alone on 922273b3, both seeds take the same course until the archives are back, and hold.

**Cost.** Chunks that nobody has are asked for nearly all the time, and not half of it.
