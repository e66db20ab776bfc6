# courier-6: pruning stops a reader that has missed nothing

**Found** by a test of the connector from outside.

**How it showed.** A reader followed one wallet that rested for longer than `--keep`. It then got 409 for good.

**Cause.** An empty page gave its `after` back, and other wallets' movements were deleted beyond that.

**Fix.** An empty page of a search gives the feed's position as `next`. That is read before the search. Other pages still end at a movement, which lets a restored feed notice that it lacks one.

**Test.** `pruning_does_not_overtake_the_reader_of_a_wallet_that_rests`.

**Cost.** One more small query for each search.
