# money-6: a hold with another `--expires-in` was called applied

**Found** by a test of holds from outside.

**How it showed.** A hold of 5 s had expired. Its repeat with 15m exited with 0, and could not be settled.

**Cause.** A hold has an expiry and no life, and a repeat counts from a later moment. So outboxes let lives differ by 15 minutes.

**Fix.** The command writes the life's seconds into the microseconds of the expiry, and compares those. A smaller slack would not do: an order may be dated minutes after it was made, and a true repeat would then be called a conflict. The SDKs take an expiry, and keep their rule.

**Tests.** `test_a_hold_that_is_repeated_with_another_life_is_an_error`.

**Cost.** The command's holds last up to a second longer.
