# witness-3: with its archive away, a validator could not tell where a period ends

**Found by** a check of the promises from outside.

**How it showed.** A validator started without its archive, with all chunks in its data folder. `balance?until=` said "behind" for the whole outage.

**Cause.** Whether clocks were set back was known only from the signposts' lists, which lie in the archive, and it was demanded of every cut since genesis.

**Fix.** Only the cuts from that time on can matter, so only those are asked. For one without a list, the dates come from its local chunk, and are remembered. A client's read opens at most two chunks for that. Each step of the signposts that the archive fails opens 16, newest first.

**Tests.** `a4_local_chunks_show_where_a_period_ends_while_the_archive_is_away`.

**Cost.** During an outage after a start, the results of every local block are read once.
