# ordering-12: `leaders-stretch-patience` misses its p99 of 3 s in a few seeds

Still open. It was first listed as a part of campaign-4.

**How it showed.** With seven validators, 9 of 200 seeds missed the limit, with up to 4.1 s. With ten, 1 to 6 of 150 did.

**Cause.** [As before](attacking-the-new-rules.md#leaders-stretch-patience-a-wrong-guess), we believe: a liar's client waits 1.5 s, and its copy then meets a dragging leader and an election. We did not trace these seeds.

**Test.** `leaders_that_stretch_the_patience_keep_nobody_waiting_for_3_s_in_any_seed` is expected to fail. It runs seeds until one misses, since any change of timing picks others.
