# clients-97: long intervals make the SDK patient with a liar

**How it showed.** With `sim --validators 4 --wide`, seed 21003293 on 576df9c0 had a transfer wait for 25.3 s, and expire. Both intervals were 2 s. A muted liar held it for 14.7 s before the SDK tried another validator.
Seed 20000917 on a4ad8b87 had no receipt for 11.2 s, with intervals of 1 and 2 s and a client beside a liar.
Among 7, coded seed 21000029 on 576df9c0 had two liars hold a transfer in turn. It expired after 36 s.

**Cause.** The SDK's timeout is at least two batch intervals and four block intervals, which is 10 and 12 s in those seeds. On a calm network with one such liar, the median is 3.9 s and the longest wait 21 s.

**Fix.** F15 copies a transfer early where the intervals are that long. An honest receipt then takes up to 5.7 s, so no evidence against a liar can come in time. The longest waits of three seeds:

| option | seconds |
|---|---|
| none | 21.2, 21.6, 21.3 |
| a timeout of at least 6 s | 13.3, 12.8, 13.3 |
| of at least 3 s | 13.2, 12.9, 13.2 |
| of at least 1.2 s | 15.2, 10.1, 13.3 |
| a copy after 4.5 s | 8.9, 9.4, 10.8 |
| **a copy after 3 s** | 8.2, 8.9, 7.7 |

Of 200 wide seeds among four with such intervals and the SDK, two failed without it (10931 and 15879), and none with it. Nor did any of 200 among seven. The Python and Java SDKs do not go by the intervals.

**Test.** `p6_the_sdk_gets_past_a_liar_within_10_s_at_the_longest_intervals`.

**Cost.** At the longest intervals, every transfer that takes over 3 to 4 s is sent twice: by the waits, a tenth to a third of them. A copy also hides the liar, which keeps getting first attempts. Shorter intervals are not touched.
