# outside-2: one hung call of an outside signer stopped its wallet

**Found** by a test of the connector from outside.

**How it showed.** One call of a key file's command hung. That wallet's later payments got no answer, and nothing was logged.

**Cause.** No SDK gave the command a time limit, and the connector signs a wallet's orders one at a time.

**Fix.** All three kill it after 30 s, and fail. They do not wait for its pipes, which its children may hold. It gets no process group of its own, since it could then not ask for a PIN at a terminal.

**Tests.** `test_a_signer_that_hangs_is_given_up` in `test_references.py`, through all three outboxes.

**Cost.** A signer that waits for a person has 30 s. The children of a killed shell may live on.
