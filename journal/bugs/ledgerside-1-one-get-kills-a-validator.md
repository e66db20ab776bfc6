# ledgerside-1: one GET without a login killed a validator

**Found by** a test of the access guards from outside.

**How it showed.** `GET /whole?within=18446744073709551615s1000000000ns` ended the process with SIGABRT. Two calls ended two of four validators.

**Cause.** The admin port gave the text to `humantime::parse_duration`. That carries nanoseconds only above 10⁹, so exactly 10⁹ beside the greatest number of seconds overflows in `Duration::new`. A panic aborts.

**Fix.** `tidewater_protocol::parse_duration` is the one reader of durations, for the admin port, the connector and every option. It takes at most 64 bytes, 11 digits in a number, and 1,000 years. A lint forbids the library's own function.

**What would not have worked.** The first idea was to refuse numbers of over 12 digits. The library reads over spaces inside a number, and `584542046090y 19767615s 0.5s 0.5s` reaches the same sum with 12. Five numbers of 11 digits cannot reach it, and 64 bytes hold no more than five.
The bound of 1,000 years is for the callers: `directory sign --valid-for` added its argument to today's date and printed that, which fails after the year 9999.

**The same mistake elsewhere.** We read the library's parser of dates too, and found no panic in it. The admin port had no fuzzing target, and now has `admin-port`. `texts` has durations.

**Tests.** `a_sum_that_would_overflow_is_refused_however_it_is_spelled`, and the refused queries in `w15_whole_says_since_when_all_was_read_and_a_caller_can_ask_for_less`.

**Cost.** A duration in nanoseconds of over 100 s is refused.
