# remit-3: a stranger's holds stall a webhook, and stop pruning

**Found** by a test of the connector from outside.

**How it showed.** After 1,500 holds with 8 legs and long memos, the webhook got about one page a second. Pruning failed with `string or blob too big`.

**Cause.** Reads of the database were limited by rows, and such a row has 200 kB. The webhook read 200 MB for each page of 1 MB.

**Fix.** A read ends after 4 MiB. It adds up the rows' lengths first, which needs none of their text.

**Left.** The memo is still stored once for each leg, so such holds still take disk space, and filing them takes memory. To store it once would change the rows, which a copy of the last release reads from the same database during an upgrade. That copy would give legs without their memo, so we have left it.

**Test.** `a_page_of_long_entries_is_cut_by_its_bytes_and_pruning_gets_through_them`.

**Cost.** One more look-up by key for each row. See [the timings](../connector-look-ups.md).
