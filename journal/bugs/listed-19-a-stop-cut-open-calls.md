# listed-19: a stop cut a connector's open calls

**Found by** a reading of the project's own records.

**How it showed.** After SIGTERM, every open call lost its connection. Nothing was paid twice, but each planned restart left callers in doubt.

**Cause.** The signal dropped the whole service.

**Fix.** The connector answers new calls with 503, gives the open ones 10 s, and then exits.

**Test.** `a_stop_lets_the_open_calls_end_and_begins_no_other`.

**Cost.** A stop takes 0.25 s more, and up to 10 s.

## The entry's other two parts

The check for a pooler at a start can pass by chance. But each transaction now checks its own session too, so such a connector gives 503 with the cause, and no wrong answer. `a_pooler_that_is_reloaded_in_transaction_mode_causes_no_panic` shows that.

Callers that sent 300 calls each and read nothing once held a payment up for 8 s. That has not been tried again.
