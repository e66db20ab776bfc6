# known-13: two desks could both hear that they had settled a hold

**Found** by [a review of holds](../review-of-holds.md).

**How it showed.** Without an outbox, two desks' settlements differed only in their deadlines. With the same microsecond they were one order, and both got its receipt.

**Cause.** The default reference was the hold's, so that the payee's statement showed it. A random 65 ms off the deadline left one chance in 65,536.

**Fix.** Statements take the reference from the hold itself (known-16). So a settlement or release has a random one, like any other order, and the random deadline is gone.

**Tests.** `two_desks` in the command's tests, `test_repeats.py` and `RepeatsTest`.

**Cost.** A payee whose SDK or connector is older sees the random reference.
