# lots-3: a simulated reading began while an archive was full

**Found by** the tests, once version 8 was the newest. It is a fault of the test's set-up, and not of the product.

**How it showed.** `a_slow_reading_is_not_stuck_although_it_began_between_a_commit_and_its_execution` said that validator 3 is not whole.

**Cause.** The test drops the plan's faults and shortens the load to 9 s, but the archives' flaws were drawn for the longer load, and stay. Validator 3's archive refuses writes from 3.6 s to 15.6 s. Its coder stood at cut 39 with "no storage space" while the others coded on, so it rightly did not call itself whole. It caught up at its first try after the flaw's end. The reading began amid the flaw, and may stand still for only 2 s. Why the test passed before was not traced.

**Fix.** The reading begins once the flaws are over, as it does after a load of full length. The seed, the load, the flaws, the limit and the assertions are unchanged.

**As strict.** If `read_back` takes the log's length only once, at its start, the test still fails: "validator 0 serves 23 of 90 entries". The change has had no independent review yet.

Somebody else has read the change: it only waits for the drawn flaws to end, and the assertions are as before.
