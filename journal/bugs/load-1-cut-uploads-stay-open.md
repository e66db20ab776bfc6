# load-1: uploads that were cut off counted as open calls for ever

**Found** by a test of the validators from outside, under faults.

**How it showed.** A client's machine lost power in the middle of 16 uploads over HTTP/1. After 75 s, with no connection open, it still got 429 at every validator.

**Cause.** A request's body had no time limit. The server never wrote, so it never learned that the client was gone.

**Fix.** Each piece of an HTTP/1 body must come within 20 s of being asked for. HTTP/2 has its pings. An answer to a client that is gone ends when the kernel gives up sending it.

**Test.** `an_upload_that_stands_still_does_not_stay_an_open_call`.

**Cost.** A timer for each piece.
