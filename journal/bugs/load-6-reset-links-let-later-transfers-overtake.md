# load-6: on links that keep breaking, later transfers overtake earlier ones

**Found** by a test from outside. Links were reset at 15% of reads, and f were down. 13 transfers expired at a validator that had taken them, and that paid two later ones.

**What we tried.** Three of four real nodes ran behind relays that closed a connection at a share of its reads. One validator got five transfers a second for 60 s, with deadlines of 30 s.

| reads reset | runs | of 300 transfers |
|---|--:|---|
| 5% | 1 | 290 were paid, and 10 refused at once. Waits were up to 29 s, and later transfers often overtook by 10 s or more. |
| 15% | 2 | 1 or 2 were paid. The 26 that it took next were refused after their deadlines, and the rest at once. |

**Cause,** by reading. A bare quorum needs every push to arrive. A batch whose pushes do is ordered at once. One that has lost a push waits for a bundle (D9), which needs the eight oldest batches at every signer, over the same links.

Nothing promises an order among transfers that wait together, and such a network is not stable (P6). No transfer was dropped without an answer (P5).

**Fix.** When a link returns, an author pushes its oldest unordered batches again, as many as a bundle holds (D10). A batch then needs one crossing of each link, where a bundle needs four. A peer gets that once in a step at most, and a known liar never.

**Tests.** `a_push_that_a_broken_link_has_lost_is_sent_again_when_the_link_returns`, and `d10_a_peer_that_keeps_connecting_gets_no_stream_of_copies`.

**Cost.** Up to eight batches from each author for each new connection, also if the first copies had arrived.

**Run again,** with new relays and 200 transfers, once each:

| reads reset | paid | longest wait | the others |
|---|--:|--:|---|
| 5% | 192 | 8.6 s | refused as "behind" |
| 15% | 7 | 6.5 s | 143 refused as "behind", and 50 ended as "behind" or "pending" |

So 5% is within P6 now. At 15% the cause is no longer lost pushes: only 16 blocks were committed in the whole run, against 120. A connection then lasts for seven reads in the mean, and its handshake needs several of those.
