# promises-6: strangers' pages kept a client with a token out of a validator that was short of CPU

Mended. It broke Q70.

**How it showed.** In the outside review's checker (`git show 57083689:results/promise-runs.md`), 500 anonymous connections each asked for 20 pages of 1,024 records with proofs, or for the log's stream, and read nothing.
They came from loopback, so they counted as 500 strangers, with the limits of a public port. Meanwhile a client with a token asked for the status on new connections, and waited 5 s each time.
At ac13dcf it got no answer in 4 of 4 tries. With the fix for ports-18 and the rules for short CPU, it got none in 3 of 4. Receipts went on. On an idle machine the same run had passed.

**Cause.** The thread that accepts connections also wrote each page as JSON, and learns of a token only when it gets to that connection.
The strangers' quota counts records, and not that thread's time. In one such run the only API thread was always running or waiting for a core, and got 0.15 of one.
The socket's queue of 128 stayed full, so a new connection either got no place, or waited behind 128 strangers and their pages. We did not profile that thread.

**Fix.** Pages of the log, statements, handovers, genesis and the governance state are written as JSON on other threads. Each client has two, and so have all strangers together.
That time is charged as a read's is, and a page counts as its client's memory while it waits. Small pages go the same way, since many of them cost as much as a large one.
gRPC's answers are still encoded on the API's thread, which mostly copies bytes for them.

With four validators on one core, the same two faults then left the client with a token 80 answers in 80 tries. Just before, it had got none in 4.

**Test.** `a_new_connection_with_a_credential_waits_for_no_crowd_of_strangers_pages`. Its first form counted the pages that were asked of the backend before the credential's, and that order has not changed.
It now uses real pages, and measures the CPU time of the API's thread until the credential has its answer. That is as much as writing 155 pages takes without the fix, and under 2 with it.

**Cost.** Each such answer changes threads once more. A stranger's page can wait behind those of all other strangers.

**Review of the changed test.** It no longer asks in which order requests are read, and its client asks for no page. It measures what that client waits for on the API's thread, and passed 24 times at once on one core.

**Second review.** The test had become weaker. Its backend had begun to read on other threads, so the credential could overtake the strangers' pages. With the fix removed, it passed once in 20 runs, and was near its limit of 20 pages in six more.
The backend now gives this test its pages at once. With the fix removed, it then failed 11 times of 11, with 32 to 42 pages.

**Third review.** With pages written on the API's thread again, the test failed, with 36 pages. Its limit is unchanged.
