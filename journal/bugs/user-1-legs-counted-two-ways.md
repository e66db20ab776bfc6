# user-1: `submit` blamed the wrong leg

**How it showed.** A provider lacked pesos in leg 1. The first line said "rejected at leg 2", and the rows below it, numbered from 0, made that the sender's fee.

**Cause.** `Outcome`'s text counted from 1. JSON, gRPC, the SDKs, the console, the connector and the command's own rows count from 0.

**Fix.** It counts from 0 too. Counting from 1 everywhere would have changed the API and saved receipts.

**Test.** The rejected exchange in `payments.rs` reads the number from the first line, and finds the pesos in that row.
