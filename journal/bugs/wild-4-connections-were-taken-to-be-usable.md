# wild-4, -7, -8, -11, -12: the connector assumed too much of its way to PostgreSQL

**Found** by running it as a bank's database team would. The tests are in `database_faults.rs`, with real servers and PgBouncer.

| id | how it showed | cause | fix |
|---|---|---|---|
| wild-4 | After a failover, writes failed for minutes with "read-only transaction". | A connection that answered a ping was kept for 30 minutes. | The check after connecting, and after each use, asks whether the session can write. It replaces a ping, so it adds no round trip. |
| wild-7 | With five connections granted, 16 callers made about 50 payments in 20 s, against 1,285. | A request that has begun to connect retries error 53300, and takes no connection that comes free. | A request is hedged after 100 ms, and the first answer wins. `--database-connections` sets the size. |
| wild-8 | Behind a pooler in transaction mode, values reached other statements, and our settings other clients. | Prepared statements and `SET` need a session. | A start asks two connections for their server process, 16 times each, and refuses unless each keeps its own. |
| wild-11 | A start exited after 15 s with "pool timed out". | It connected outside the loop that waits. | One loop covers both, and logs the real cause. A wrong password or name still ends it. |
| wild-12 | A certificate of version 1 gave `UnsupportedCertVersion`. | rustls reads only version 3, even to check the handshake. | The message and the page name the cause and the cure. |

Sixteen readers of `/v1/movements` for 16 s, in one run each of a debug build on a busy machine: with five connections granted, 10 calls got 503 after 15 s before, and none after (p99 0.11 s, longest 0.61 s).
With enough connections, p99 was 22 ms before and 19 ms after.

**Options that lost.**

- A size setting alone leaves wild-7 to whoever has guessed wrong. Polling for an idle connection starves behind the pool's queue. Cancelling a slow request never lets a slow handshake end.
- Working in transaction mode needs unnamed statements, and a transaction with `SET LOCAL` around each read: more round trips for every user.
- One connection does not reveal a pooler, which gives an idle client the same server each time. The second then gets that server too.
- Falling back to plain text after wild-12 would send payments in the clear where `psql` encrypts.

**Left.** The pooler is checked only at a start, and by its behaviour: a pooler that by chance keeps both connections apart for all 32 questions passes.
