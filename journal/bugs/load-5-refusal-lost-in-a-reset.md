# load-5: a large submission's refusal was lost in a reset

**Found** by a test of the validators under load, from outside.

**How it showed.** A client sent 500 transfers over HTTP/1.1, with a wrong token or beyond its limit of calls. It got a broken pipe in 10 of 10 calls, and never its 401 or 429.

**Cause.** The server closed the socket with the body unread, which resets it. Any answer that came before the end of its request met the same: a 404, a 431, or a refusal in the middle of a body.

**Fix.** The server ends its own half of the connection, and reads on for up to 20 s and 32 MiB. That is below the routes, so it covers every answer.

**Test.** `a_client_that_is_still_sending_hears_why_it_was_refused`.

**Cost.** A client that does not close keeps its connection for 20 s more. It pays for the bytes, and can be evicted. An upload that takes longer than that still meets a reset.
