# ports-37: a new connection's bad submission waits for no turn

**Still open.**

**How it showed.** In [a review](../review-of-flow-control.md#left-open), by reading. While strangers have used up their part of the CPU, each new connection still has one bad submission refused at once. Other calls do wait, although we had guessed not.

**Cause.** A refused call is charged by pausing its connection. A client that opens another never sits that pause out. Only the limit on each address's new connections holds it back.

**Why it stays.** Nobody knows whose a connection is until its first request has been read. To accept more slowly would keep out clients with a token too, as in [ports-17](ports-17-handshakes-behind-one-address.md).

Two simpler rules lost, on paper. To hold back the refusal until its turn would pass the test, but an attacker does not wait for answers.
To make each connection's first submission wait for a turn would put an honest stranger's failover behind every flood of look-ups, and accepting would still be free.

**Test.** `a_stranger_cannot_skip_its_turn_by_opening_a_connection_for_each_refused_call`, which is expected to fail.
