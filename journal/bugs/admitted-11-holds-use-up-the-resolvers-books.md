# admitted-11: one customer can use up the resolvers' books for nothing

**Found by** a test from outside of what the project's records admitted.

**How it shows.** 1,048,576 holds, each released by a new resolver with a claim, take two minutes and cost nothing. From then on a resolver without an account cannot end a hold under a reference.

**Cause.** No reserve pays for such a book (B6), and none is ever freed.

**Open.** Lock one reserve of the hold's payer for each, in a new version.

**Test.** `b6_a_book_without_an_account_is_not_free`, marked.
