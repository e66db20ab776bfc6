# outer-8: generated Go clients failed

**Found** by a test with OpenAPI Generator.

**How it showed.** A rejected order with the sequence number 2^64 - 1 made its page of the log unreadable. The client for the connector did not compile.

**Cause.** The schema promised `int64` for two numbers that a stranger chooses: a sequence number and a hold's expiry. In Go, the schema `NewPayment` has the name of `Payment`'s constructor.

**Fix.** The schema calls those two a `double`, and `NewPayment` is `PaymentRequest`. No byte on the wire changes. Text in their place would have broken every present reader, and a refusal at admission would not bind a lying validator.

**Tests.** `the_published_document_is_the_one_that_is_served` pins the first, and the generated clients' check uses the new name.

**Cost.** A client that is generated anew has one other name, and two other types. Numbers above 2^53, which no applied order has, are rounded in it.
