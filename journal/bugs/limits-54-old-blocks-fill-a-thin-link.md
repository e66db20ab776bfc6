# limits-54: liars can fill a thin link with old blocks (open)

**How it showed.** `sim --validators 10 --seeds 21000145 --wide --coded` had no receipt for 10.6 s on 576df9c0, and later for 19.7 s. Its links carry 20 Mbit/s, and three liars keep asking for old blocks.
The replies were 74% of all bytes. It is the only such seed of 5,050 coded ones.

**Cause.** Each peer may draw 4 MB/s for each kind of request (C4), however thin the link is. That is more than this whole link.
Among seven with links of 300 kB/s and no coding, two such liars raise the longest wait from 0.6 to 7.3 s.

**What would mend it.** One budget for all peers, which follows what the link carries.

**Tests.** `c4_liars_that_ask_for_old_blocks_do_not_fill_a_thin_link` is marked. So are the campaign's coded seeds with `small-hosts`: one in 1,000, for gaps under 21 s.
