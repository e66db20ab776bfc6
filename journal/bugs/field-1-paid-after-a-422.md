# field-1: a key got 422, and was then paid

**Found** by a test of the connector from outside.

**How it showed.** A new wallet was refused by three validators while a fourth was paused with its order. It was credited, and the fourth woke and paid.

**Cause.** A passing refusal was taken for the order's end.

**Fix.** The outbox waits until the refused order has expired. The connector then asks all its wallets once more: `Payment::denied` takes an `Unused`, which only that reading makes.

**Test.** `nothing_is_paid_after_a_422`.

**Cost.** Such a 422 takes 30 s.
