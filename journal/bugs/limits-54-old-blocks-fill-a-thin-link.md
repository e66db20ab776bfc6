# limits-54: liars could fill a thin link with old blocks

**How it showed.** In the simulator's campaign, `sim --validators 10 --seeds 21000145 --wide --coded` had no receipt for 10.6 s on 576df9c0, and later for 19.7 s. Its links carry 20 Mbit/s, and three liars keep asking for old blocks.
The replies were 74% of all bytes.

**Cause.** Each peer could draw 4 MB/s for each kind of request, and batches had a fixed budget too. None of these numbers knew the link.

**Fix.** All answers to reads leave through one window (C4), in which peers take equal turns. A probe to all peers follows each window, and the first echo shows the queue that it has left.
While a peer's answers wait, nothing more is read for it, so they need no memory of their own.

**What lost.**

- Yielding once our batches are late, as D14 does. On paper that is too late: at seven times the link's rate, half a second leaves a queue of four.
- A setting for the link's rate. Its default would have been the bug.
- One open probe at a time. We built it. With a round trip of 300 ms the window never grew, and answers got 14% of a link of 12 MB/s.

**Tests.** `c4_liars_that_ask_for_old_blocks_do_not_fill_a_thin_link`, which was marked, and those of `uplink`. The seed above passes, and the campaign's mark is gone. We did not try a real thin link.

**Cost.** Where the link is the limit, answers get 34 to 67% of it, in a model with 20 to 1,000 Mbit/s and round trips of 1 to 300 ms. The longest queue there was 0.63 s.
A window takes some round trips to grow, and starts again in each epoch. There are two new messages. An earlier release counts a probe as malformed and sends no echo, so the first member to upgrade sends only two large answers a second. If it has the only copy, three others had not refilled 69 MiB after 60 s.
One answer is never split, so a batch of 4 MiB still holds a link of 20 Mbit/s for 1.7 s.
