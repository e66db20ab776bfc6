# ports-2: one stranger shut all strangers out for eight minutes

**How it showed.** One connection sent 16 messages of half a million empty transfers, and left. No stranger was answered for 469 s. A body in a million chunks
did the same for a minute. A client with a token at the same address waited 236 s.

**Cause.** Work was charged in lumps of any size, also to the bucket that all strangers share, and debt had no floor. A new connection waited for its address's debt
before it could show a token.

**Fix.** Work is charged in pieces of about a thousand units at most, and each piece waits until its sender owes nothing. So one stranger takes from the shared
quota no faster than its own refills. The shared debt stops at 2 s, and a stranger waits for it only once for each piece. Connections have a meter of their own,
and a connection's first request is always read.

**Tests.** `a_stranger_who_sends_half_a_million_empty_transfers_shuts_nobody_out` and `a_stranger_whose_request_comes_byte_by_byte_shuts_nobody_out`. Both fail without the fix.
In all three forms of the first proof, the next answer now comes at once, as in the controls.

**Cost.** An address that opens over 260 connections at once loses the rest, where they used to queue. Very many addresses together can exceed the shared rate, because its debt is forgiven.

**What is left.** A stranger can still delay a client with a token at its own address by opening connections, since nobody is known before the handshake.
Eight addresses can still use up the strangers' calls. Those are [ports-17 and ports-16](ports-16-strangers-share.md).

**Rejected.** A fair lock for those who wait. A call whose client stops reading is not polled, and would keep its turn for ever.
