# field-2, readers-7: a page that was too large stopped the webhook for good

**Found** by a test of the connector from outside.

**How it showed.** A stranger paid cents with long memos, and a receiver that takes 1 MiB got 1 of 302 credits. A receiver that needed over 30 s for 1,000 movements fared the same.

**Cause.** A page was limited only to 1,000 rows, of up to 25 kB a movement, and was repeated unchanged.

**Fix.** A page has under 1 MiB. It is halved after a 413, a timeout, or any second failure in a row, and grows by a quarter after each success. The movements of one row can go in several pages, since a settlement can put 24 there. Each success resets the pause. `/v1/status` shows the webhook's position and its last error.

**Test.** `a_page_shrinks_until_the_receiver_takes_it`.

**Cost.** Each posted movement is encoded once more, to count its bytes.
