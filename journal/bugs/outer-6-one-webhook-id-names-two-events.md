# outer-6: one `webhook-id` names two events

**Found** by a test with receivers that handle no id twice, as Standard Webhooks describes.

**How it showed.** A second quote got the first one's price. After an accepted loss, a credit that the bank had taken back came again under its old id, and was dropped.

**Cause.** The id was the hash of the body alone.

**Fix.** Each proposal and each list of low balances has a random id. A page's id also covers the time of the last rewind, and how often the feed has gone back. So a repeat keeps its id on every copy, which a random one would not. The time comes from the database or the file beside it, whichever is later, since the database may be lost after a rewind.

**Test.** `a_page_keeps_its_webhook_id_when_it_is_repeated_and_has_another_after_a_rewind`, and `quotes_and_payee_checks_reach_the_bank_and_not_the_ledger`.

**Cost.** Two small queries for each page.
