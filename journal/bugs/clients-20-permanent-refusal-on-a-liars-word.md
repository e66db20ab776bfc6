# clients-20: the SDKs called a refusal permanent on a liar's word

**How it showed.** A client listed one validator, with `only_listed`. That one answered `zero_amount` to a sound payment, and passed it on. Rust and Python called the refusal permanent,
which tells the caller to sign again. Without TLS, anybody on the path could do this to any client, the command included. An outbox prevented the second payment.

**Cause.** Refusals are not signed, and a client believes all that it may ask if they are fewer than f+1. The fix of ledger-4 chose the permanent reasons, and did not ask who gives them.

**Fix.** Each permanent fault shows in the signed bytes, so the client looks for itself. If it sees none, Python goes on sending and Rust resolves the id. Java calls no refusal permanent, and its comment now says so.

**Tests.** `a_permanent_refusal_is_believed_only_if_the_client_sees_the_fault`, and its namesake in Python.

**Cost.** After such a lie the caller may wait until the deadline.
