# ports-37: a new connection's bad submission waited for no turn

**How it showed.** In [a review](../review-of-flow-control.md#left-open), by reading. While strangers had used up their part of the CPU, each new connection still had one bad submission read and refused at once.

**Cause.** A refused call was charged only by pausing its connection. A client that opened another never sat that pause out.

**Fix.** The address keeps the debt. For each of its submissions that fails outright, a later one waits for a turn before its body is decoded. All of loopback is one address in this.
An attacker that does not wait for answers gains nothing, since the work waits, and not the answer. An honest stranger that fails over has no such debt.

**What is left** is the cost of accepting a connection and reading one head, which a client causes without any submission. Only each address's limit bounds that, for the reason in [ports-17](ports-17-handshakes-behind-one-address.md).

**Test.** `a_stranger_cannot_skip_its_turn_by_opening_a_connection_for_each_refused_call`, which was marked.

**Cost.** Behind a proxy, an honest stranger's submission can wait for a turn after another's bad one.
