# tally-4: a paid settlement's reference is called expired

**Found** by a check from outside of clients' requests against the promises.

**How it shows.** `settle --reference DESK-1 --valid-for 4s` was applied. It was repeated with another outbox while two of four validators paused for 8 s, and exited with 4. Nothing was paid twice.

**Cause, by reading.** The outbox hides an end of the same hold, and counts on a `no_hold` receipt. After an expiry it never asks whether the hold has ended. Python and Java were not tried.

**Fix.** With [books](../the-outbox-on-books.md), an applied settlement is an entry of its resolver, and the outbox searches before it signs and again before it says "expired". A resolver without an account has no book, and its repeat says only what became of its own order.

**Test.** The scenario "a settlement is repeated" in `sdk/once.json` repeats one with a new outbox and a cut-off that has passed.
