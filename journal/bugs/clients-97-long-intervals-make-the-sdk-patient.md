# clients-97: long intervals make the SDK patient with a liar (open)

**How it showed.** With `sim --validators 4 --wide`, seed 21003293 on 576df9c0 had a transfer wait for 25.3 s, and expire. Both intervals were 2 s. A muted liar held it for 14.7 s before the SDK tried another validator.
Seed 20000917 on a4ad8b87 had no receipt for 11.2 s, with intervals of 1 and 2 s and a client beside a liar.
Among 7, coded seed 21000029 on 576df9c0 had two liars hold a transfer in turn. It expired after 36 s.

**Cause.** The SDK's timeout is at least two batch intervals and four block intervals, which is 10 and 12 s in those seeds. On a calm network with one such liar, the median is 3.9 s and the longest wait 21 s.

**Why it stays.** A shorter timeout would send copies to just those networks whose machines are too small for shorter intervals. That needs measuring, in all three SDKs.

**Tests.** `p6_the_sdk_gets_past_a_liar_within_10_s_at_the_longest_intervals` is marked, up to 25 s. So are the campaign's seeds with `odd-intervals`: one in 1,000, for gaps under 13 s and waits under 38 s.
