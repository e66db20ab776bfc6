# groups-1: each call reads the book of every wallet in the group

**Found** by timing the connector with many wallets. [The connector on books](../the-connector-on-books.md#speed) has the table.

**How it shows.** With 2,000 wallets one call takes 4 s, and batches pay 960 a second. 5a038357 took 11 ms, and paid 15,900. With 20 wallets a call takes 60 ms.

**Cause.** An order claims only in its payer's book and the group's. A program outside the group may just have paid the key from another wallet (books-1), so each call reads all other books anew. That is two requests for each wallet: the present height, and the signed head.
Calls that wait together share one reading.

**Fix.** [One survey](../without-a-validator.md) confirms all heads, and only the books that have changed are read. Look-ups use it too.

**Test.** `a_call_takes_fewer_reads_than_the_group_has_wallets` counts the requests to the validator. One call took 201, with 100 other wallets.
