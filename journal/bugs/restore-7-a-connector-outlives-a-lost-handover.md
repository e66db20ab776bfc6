# restore-7: a connector that outlived a lost handover stalled without a word

**Found** by a test of clients after each recovery.

**How it showed.** The members gave up a handover that the connector knew. It filed nothing more, and answered 200. After the next handover it wrote a `.forgery` file, which stopped every command beside it.

**Cause.** The feed passed over every error but a refused pass.

**Fix.** It logs the cause, and `/v1/status` and `/v1/movements` answer 503. The cure in the manual has the clients stopped.
The alarm itself is no bug. Two handovers for one epoch, each signed by a quorum, are just what a forger with retired keys would show. Only the members can say which counts.

**Test.** `a_feed_whose_handover_was_lost_stops_and_then_files_every_new_credit`.

**Cost.** None.
