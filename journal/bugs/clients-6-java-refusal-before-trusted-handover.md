# clients-6: Java believed a refusal before it had reached the trusted handover

**How it showed.** Two departed founders' addresses passed a transfer on and called it `malformed`. A client that started from a handover's hash reported `Refused`, and the transfer was applied.

**Cause.** `Submission.make` fetched the handovers only for answers with a receipt. Refusals are not signed, and were counted by the committee of genesis.

**Fix.** No answer is looked at until the trusted handover is reached, as in Rust and Python. It costs nothing.

**Test.** `noRefusalIsBelievedBeforeTheTrustedHandoverIsReached`.
