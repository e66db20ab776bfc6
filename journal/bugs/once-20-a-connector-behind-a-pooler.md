# once-20: a connector behind PgBouncer, and calls that nobody counted

**Found** by running the connector as an operations team would. No answer was wrong.

| what happened | why | now |
|---|---|---|
| With a pool of two sessions, one connector used up all 100 places for clients. | Each hedged request opened a socket and dropped it. PgBouncer counts a client that waits for a server long after it has closed. | A slow request is left to run, and its call looks for a free connection. After a first statement without an answer, the next waits 12 s. |
| A start exited while PostgreSQL was down behind the pooler. | PgBouncer has one code for all its errors. | Its words for passing faults count too. |
| A hung signer fired no alert. | A call whose caller gave up was never counted. | It counts as `abandoned`. |
| A running connector aborts when its pooler is reloaded in transaction mode. | Its prepared statements then reach other sessions, and the driver panics on a row of another shape. | Each use is a transaction, which first checks its session. |

The driver numbers each connection's statements from 1, so a name can mean another statement in another session. One of the same shape would have run without a panic.
We first thought that a check would come too late, since the session can change between two statements. But a pooler changes it only between transactions.
The driver keeps nothing of ours for a connection, so the server's process number goes into `application_name`, which a pooler carries from session to session. A read costs one more round trip.

**Tests.** `a_pooler_with_few_sessions_keeps_room_for_its_other_clients`, `a_start_waits_while_a_pooler_cannot_reach_its_server` and `a_call_whose_caller_gives_up_is_counted`. And `a_pooler_that_is_reloaded_in_transaction_mode_causes_no_panic`, which also changes the mode back.
