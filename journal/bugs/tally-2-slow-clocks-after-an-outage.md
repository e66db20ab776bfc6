# tally-2: f+1 slow clocks date payments back into an outage (open)

**Found** by a check from outside of clients' requests against the promises. No fix has been built.

**How it shows.** All were down for 22 s. Two of four, or three of seven, came back with the time at which they had stopped. A hold was then settled 12 s after its expiry, with a receipt dated before it was signed. By reading, f liars and one slow clock do the same.

**Cause.** The fix of [record-1](record-1-one-slow-clock-dates-payments-back.md) adds the lag of f+1 peers to a block's greatest age, so that one fast clock and f crashes cause no halt.

**To try.** Add only the lag that the rest of a quorum shows.

**Test.** `t2_nor_do_two_of_four` is marked.
