# promises-5: a lost archive took fifteen times as long to repair as a lost validator

**Seen** from outside: 80 s for 70 s of history, against 5 s after a wipe.

**Cause.** The index still listed the lost batches, so the scrub's window did not ask for them. The scrub met each one when it read it, and waited a round trip and
its 100 ms of rest for each. Records were asked for one at a time as well, which is why mending those alone had not helped.

**Fix.** After a failed read the scrub reads all the batches in its window, and asks for the lost ones together. Two lost records in a row are asked for as a stretch.
A scrub no longer rests between steps, unless execution lags.

**Test:** `w11_a_lost_archive_is_fetched_again_in_stretches_and_not_record_by_record` counts round trips. The run from outside now takes 9 s.

**Cost:** near damage, batches are read twice.
