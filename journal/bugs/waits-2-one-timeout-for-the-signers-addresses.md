# waits-2: the signer's first address hid the others

**Found** by reading, during a test of faults in the field.

**How it showed.** If the signer's name had several addresses, and the first dropped packets, every call timed out. The validator never voted.

**Cause.** One timeout covered the lookup, all addresses and the handshake.

**Fix.** The line to the signer connects as peers' links do, with 2 s for each address.

**Test.** `an_address_that_drops_packets_does_not_hide_the_next`.

**Cost.** A connection must be accepted within 2 s, where it had 4 s.
