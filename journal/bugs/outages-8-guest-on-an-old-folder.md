# outages-8: a guest on a folder that was over a day old took old blocks for the present

**How it showed.** In a review of the fix for ports-3. Such a guest answered 200 at `/whole` while it followed blocks that were two days old. By reading, it would also never have joined from a snapshot.

**Cause.** T4 set its time to its newest block, and T3 moved it along with each block. Members get out of that by their peers' pings, but a guest hears none, and judges its lag by its own time alone.

**Fix.** T4 holds only for members. A guest dates no block, and with a wrong clock it cannot catch up, and so cannot declare itself ready.

**Test.** `t4_a_guest_that_starts_on_an_old_folder_does_not_take_old_blocks_for_the_present`.

**Cost.** A newcomer that restarts with a wrong date after its declaration takes its seat with that date.
