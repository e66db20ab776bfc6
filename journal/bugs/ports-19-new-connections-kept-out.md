# ports-19: under a flood, new connections waited for seconds, or pushed each other out

**How it showed.** With the first fix of [ports-18](ports-18-evicted-connections-stayed-open.md), a second client probed a validator during the flood of campaign-5. Three new connections in a row got no answer in 4 s. Before that fix, none had failed.

**Cause.** That fix accepted one connection in each round of the API's tasks, and waited for each evicted one to close. On a saturated thread a round is long. We found an older fault by reading:
in a table that credentials fill, the only stranger is the last newcomer, so each new connection evicted the one before it.

**Fix.** The loop no longer yields before each accept. A sixteenth of `max_connections` is kept for connections that are closing, and another sixteenth for those that have shown no credential yet.

**Test.** `new_connections_do_not_push_each_other_out_of_a_table_that_credentials_fill`. The wait itself has no test. In one more run every probe was answered, the slowest in 1.0 s, but that run's flood was weaker.

**Cost.** 1,920 connections stay open in place of 2,048. Strangers can push credentials down to 1,792.

**Review.** We attacked the choice of a victim among credentials, and found [ports-20](ports-20-credentials-evicted-each-other.md).
