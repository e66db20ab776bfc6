# promises-6: strangers' pages keep a client with a token out of a validator that is short of CPU

Open. It breaks Q70.

**How it showed.** In [the outside review's checker](../results/promise-runs.md), 500 anonymous connections each asked for 20 pages of 1,024 records with proofs, or for the log's stream, and read nothing.
They came from loopback, so they counted as 500 strangers, with the limits of a public port. Meanwhile a client with a token asked for the status on new connections, and waited 5 s each time.
At ac13dcf it got no answer in 4 of 4 tries. With the fix for ports-18 and the rules for short CPU, it got none in 3 of 4. Receipts went on. On an idle machine the same run had passed.

**Cause.** The thread that accepts connections also writes each page as JSON. It accepts one connection between the turns of all open ones, and learns of a token only after that.
The strangers' quota counts records, and not that thread's time. In one such run the only API thread was always running or waiting for a core, and got 0.15 of one.
The socket's queue of 128 stayed full, so a new connection either got no place, or waited behind 128 strangers and their pages. We did not profile that thread.

**Fixes to try.** None has been tried. Write pages on the threads that read them, where their time is charged to the client. Take the waiting connections and read their first requests before any stranger's page is made. Give the socket a longer queue.

**Test.** `a_new_connection_with_a_credential_waits_for_no_crowd_of_strangers_pages` is marked as expected to fail. It shows the order, and not the 5 s: the credential comes after all 100 strangers' pages.
