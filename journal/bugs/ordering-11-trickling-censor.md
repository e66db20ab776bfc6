# ordering-11: a leader could order only what an author complained of, and keep the lead

**How it showed.** In a script, the leader ignored all that one author passed to it, and proposed what the others passed on. Of 100 batches made in 10 s, 74 still waited 10 s later.

**Cause.** Others time only the certificates that were announced, and took one from each peer in ¾ of a timeout. The leader ordered those, so the author was the only one to complain.
It could treat f authors so.

**Fix.** An author that complains of a second batch with no election between *deals* its certificates out, to each follower another (`pool/dealer.rs`). They pass them on and time them, so the
leader must order them or draw f+1 complaints. A large committee has enough followers for that at the old rate. One of fewer than about 80 takes a peer's own certificates more often.
The leader may still keep the lead, but it can only delay.

**Tests.** `l4_a_leader_cannot_order_only_what_an_author_complains_of` is the expected failure, with the same workload and assertion. `l4_a_leader_cannot_hold_back_f_authors_that_make_batches_as_fast_as_they_may`
has f victims, a leader that also drags, and liars that pass nothing on. Its longest wait was 2.9 to 3.8 s with 4, 10, 31, 49 and 100 validators. It keeps the first three sizes, to be quick.

**Cost.** No format changes. In a small committee, liars can make a follower verify more certificates: at the shortest batch interval, about 120 a second with 31 validators, and 500 with 4, if the signers' quotas allow.
A dealer does not hold its announcements against the next winner, since peers may have passed them over. So a liar that wins that one election may have its whole timeout.

**What failed.** We first had the author announce everything to everyone, and followers take one in each batch interval. With 100 validators, 33 liars then buried and deposed an honest leader.
`l4_nor_does_a_hoard_that_its_authors_announce_bit_by_bit` shows that, and stays. Dealing only twice as fast as batches are made left one waiting for 5.2 s.

**What is left.** A deal reaches a follower that the leader heeds only one time in three at worst, so the waits are measured and not proven. The lab has no adversary for this attack.

**Review.** With 5, 7, 13 and 16 validators, the leader ignored the author and f−1 relays for 20 s, dragged by up to 400 ms, and changed the relays every 1.5 or 2.5 s. Nothing waited over 3.7 s.
The changed test has the same workload, lost messages and assertion as the expected failure.
