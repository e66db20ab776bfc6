# tempest-1: one liar could stop every join

A review found it, by reading, in the change that let [any member join from a sealed checkpoint](known-22-a-quorum-with-old-disks.md). `a2ceeff6` has it only for a member that must join past an early epoch.

**How it would show.** A liar offers the sealed checkpoint's digest with a huge height. The joiner asks only for the description at that height, which nobody has. A false date also makes it fetch no batches for 20 s.

**Cause.** One peer's offer counted if its digest was the seal's. Its height and date were still that peer's word.

**Fix.** The height must be the seal's too, so the true description is asked for. A join gets the link only for a date that f+1 peers name, or that the description has shown.

**Test.** `e14_a_liar_that_offers_the_sealed_checkpoint_falsely_stops_no_join_and_takes_no_link`. **Cost.** None.
