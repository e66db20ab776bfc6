# ordering-11: a leader can order only what an author announces, and keep the lead

Still open.

**How it showed.** In a script, the leader ignored all that one author passed to it, and proposed what the others passed on. Of 100 batches made in 10 s, 74 still waited 10 s later.

**Cause.** Others time only the certificates that were announced, and take one from each peer in ¾ of a timeout. The leader orders those, so the author is the only one to complain.
It can treat f authors so. Their clients get through by repeating a transfer at another validator.

**Test.** `l4_so_is_one_that_orders_only_what_the_author_announces` is expected to fail.

**What we weighed, on paper only.** Taking more announcements from a peer lets liars bury an honest leader, since every follower passes each one on.
Sending each peer a different certificate needs no more, but is enough only in a large committee. An author that is held back could make fewer and larger batches.
