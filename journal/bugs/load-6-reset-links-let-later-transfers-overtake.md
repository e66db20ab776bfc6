# load-6: on links that keep breaking, later transfers overtake earlier ones

**Found** by a test from outside. Links were reset at 15% of reads, and f were down. 13 transfers expired at a validator that had taken them, and that paid two later ones.

**What we tried.** Three of four real nodes ran behind relays that closed a connection at a share of its reads. One validator got five transfers a second for 60 s, with deadlines of 30 s.

| reads reset | runs | of 300 transfers |
|---|--:|---|
| 5% | 1 | 290 were paid, and 10 refused at once. Waits were up to 29 s, and later transfers often overtook by 10 s or more. |
| 15% | 2 | 1 or 2 were paid. The 26 that it took next were refused after their deadlines, and the rest at once. |

**Cause,** by reading. A bare quorum needs every push to arrive. A batch whose pushes do is ordered at once. One that has lost a push waits for a bundle (D9), which needs the eight oldest batches at every signer, over the same links.

**No fix.** Nothing promises an order among transfers that wait together, and such a network is not stable (P6). No transfer was dropped without an answer (P5). A fix would be work on speed: to resend a lost push when its link returns.

**Open.** It is among the known issues, and `a_push_that_a_broken_link_has_lost_is_sent_again_when_the_link_returns` is marked.
