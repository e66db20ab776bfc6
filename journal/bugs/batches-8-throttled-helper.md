# batches-8: one liar's parcels got an honest helper throttled by all its peers

**How it showed.** On small machines with light traffic, all 15 peers stopped reading a helper to which one liar handed junk.

**Cause.** A helper took parcels up to two thirds of its cap, and its peers read as little as an eighth.

**Fix.** A validator counts its own batches as its peers do, and declines a parcel that would take it past half of their throttle. A real hot spot loads all helpers alike, which raises that limit.

**Test.** `greed::d20_one_liars_parcels_do_not_have_an_honest_helper_muted`.

**Cost.** With all clients at one of 16 validators on one core each, p99 went from 2.04 to 2.12 s.

**Review.** Liars that looked busy only to the helper got round the fix. That is [batches-10](batches-10-liars-raise-a-helpers-limit.md).
