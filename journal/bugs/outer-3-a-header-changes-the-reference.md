# outer-3: an HTTP library changes the reference in its header

**Found** by a test of the connector from outside, with the HTTP client of JDK 17.

**How it showed.** `AÑO-27-1` was paid in a batch. Its repeat by the header paid again, as `A?O-27-1`, and the cancellation of a paid reference said `cancelled`. A header that Node had joined into `K, K` paid again too.

**Cause.** The connector took the header's bytes for the caller's text. It also took quotes off, so `"K"` was one key in a batch and another in a header.

**Fix.** A header with `?`, `,` or `"`, or one that comes twice, gets 400. Any reference can be sent percent-encoded after `UTF-8''` (RFC 8187). There a `+` is refused, since encoders disagree on it. A body or a query may not have that prefix.

**Options.** A `reference` in the body is safest, but makes the header optional, which changes the signature of every generated client. So does a second header. Keeping the quotes' removal for UUIDs alone leaves a program that quotes in both places with two keys. Refusing quotes in the batch instead would tell a bank to "correct" a reference that is paid.

**Not covered.** A library that cuts each letter to its low byte leaves no trace. The manual says to encode every letter beyond ASCII.

**Test.** `a_reference_in_the_header_is_the_one_in_a_batch_or_is_refused`, and those in `api/key.rs`.

**Cost.** A program that sends such a header must encode it.
