# batches-4: slow checkers were taken for dead ones

**How it showed.** With 16 validators on one core each, under a burst of six times their load, authors sent batches again whose checkers were alive. One transfer waited 25.3 s.

**Cause.** D8 gave a batch up after one offer interval, whatever its checkers were doing.

**Fix.** If enough of them have lately signed another batch of ours, it waits three intervals, up to 5 s. Liars can sign all but one batch, so the wait stays bounded.
Our first version only looked again after a whole interval. Under overload that is 3 s, and so it never waited.

**Test.** `d8_a_checker_that_still_signs_other_batches_is_given_a_little_longer`. The first run now holds, at 39,900 a second in place of 35,600.
Seeds 1 and 2 of it carry under 30,000 a second, and transfers there still wait 26 s. That is overload itself: see [limits-16](limits-16-overload.md).
After later, unrelated changes the first seed waited 26.8 s again, so that it held was luck. The burst brings 800,000 transfers more than the hosts carry, which alone take over 20 s.
`p6_no_transfer_waits_long_without_a_refusal_after_a_burst` is expected to fail.

**Cost.** Liars among the checkers can hold a batch up for 2.25 s in place of 0.75 s, once in a batch lifetime.

**Wide seed 60177** is the same bug without a burst. After an outage, syncs of 100 ms and a window of 8 batches carried about half of the 100 transfers a second.
The transfer that waited 28 s never reached a validator: it stood in the SDK's queue, behind others that were called busy, until it had expired.
`p6_nor_while_slow_disks_and_small_windows_carry_less_than_is_offered` is expected to fail. We tried no fix.
