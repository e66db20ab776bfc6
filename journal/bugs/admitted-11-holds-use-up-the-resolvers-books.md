# admitted-11: one customer can use up the resolvers' books for nothing

**Found by** a test from outside of what the project's records admitted.

**How it shows.** 1,048,576 holds, each released by a new resolver with a claim, take two minutes and cost nothing. From then on a resolver without an account cannot end a hold under a reference.

**Cause.** No reserve pays for such a book (B6), and none is ever freed.

**Fix (B6).** From version 8, only the first half of the room is free. Each further place locks one reserve of the hold's first payer for good, as a wallet's first setting does. So to fill the room ties up 524,288 reserves, and until then a payer with one to spare always gets a place.

We kept a free half so that nothing changes for honest programs until somebody has taken it. If every place cost a reserve, a hold of a whole balance could no longer be settled under a reference. A stranger who releases an expired hold gets no paid place, or he could lock the payer's money.

**Tests.** `b6_a_book_without_an_account_is_not_free`, which now starts with the free half taken, and `b6_a_place_that_nobody_pays_for_is_refused_and_the_hold_stays`.

**Cost.** The free half can still be taken for nothing. Payers then pay a reserve for each new resolver without an account, for at most 65,535 each. A row of settings has five more bytes if it has such reserves.
