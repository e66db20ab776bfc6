# tally-4: a paid settlement's reference is called expired (open)

**Found** by a check from outside of clients' requests against the promises. It has no fix or test yet.

**How it shows.** `settle --reference DESK-1 --valid-for 4s` was applied. It was repeated with another outbox while two of four validators paused for 8 s, and exited with 4. Nothing was paid twice.

**Cause, by reading.** The outbox hides an end of the same hold, and counts on a `no_hold` receipt. After an expiry it never asks whether the hold has ended. Python and Java were not tried.
