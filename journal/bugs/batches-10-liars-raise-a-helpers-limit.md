# batches-10: f liars could still get an honest helper throttled by its peers

**How it showed.** In a script with 16 small machines, five liars pushed batches to one helper and to nobody else, and one handed it parcels. Its peers stopped reading it.

**Cause.** The fix for [batches-8](batches-8-throttled-helper.md) had the helper work out its peers' throttle from the author in place f+1. With f liars ahead of it, that author was the helper itself, so its limit grew with each parcel.

**Fix.** For helping, it goes by the author in place 2f+1. Its peers' figure is no less than that, whatever liars show to whom.

**Test.** `greed::d20_parcels_of_f_liars_that_look_busy_only_to_a_helper_do_not_have_it_muted` failed before.

**Cost.** On small machines, a hot spot gets more than the least help only once 2f+1 validators are busy with it. We did not measure that.

**Review.** With 16 simulated validators on half a core, a third down and four fifths of the load at one of them, five seeds carried 8,600 to 12,900 transfers a second, and 6,500 to 13,000 before.
