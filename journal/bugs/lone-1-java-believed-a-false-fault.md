# lone-1: Java believed a lone validator that called a paid transfer faulty

**Found** by reading, in a test of the clients from outside.

**How it showed.** A client listed only one validator, which passed a transfer on and answered `zero_amount`. `submit` threw `Refused` for a transfer that was paid. An outbox did not even wait for its deadline, since such a fault never heals.

**Cause.** Refusals are not signed, and a client that may ask only one validator takes its word. Rust and Python first look whether the bytes have that fault. Java did not.

**Fix.** It does (`Faults`). A false one is ignored, and the transfer is sent again.

**Test.** `FaultsTest`.

**Cost.** None.
