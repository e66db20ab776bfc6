# batches-3: offers drew 110 MB/s of shares from one honest validator

**How it showed.** 33 liars each offered one batch 1,024 times over, as often as their lane allowed, and got a share for every header.

**Cause.** No budget paid for the hash of an offered header, or for the answer.

**Fix.** An author may offer its quota of batches in each second, counted before anything is hashed. An honest author needs two thirds of that at most, so a new connection needs no refill.

**Test.** `greed::d9_proven_liars_get_no_more_of_the_uplink_than_one_rate_cap_between_them`.

**Cost.** An author that reconnects several times in a second may wait one more offer interval for a lost share.

**Review.** f liars sent offers of 1 to 1,024 headers every 3 ms and reconnected every 300 ms, among 4, 31 and 100 validators. They drew less than half of one rate cap.
