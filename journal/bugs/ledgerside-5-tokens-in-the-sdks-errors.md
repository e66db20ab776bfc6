# ledgerside-5: Python's errors showed a whole token

**Found** by a test of secrets from outside.

**How it showed.** A token ended with a line feed, as `open("token").read()` gives it. The exception said `Invalid header value b'Bearer TOKEN\n'`. Without `only_listed` there was no error at all, and the client silently used other validators.

**Cause.** The token was first looked at by the HTTP library, whose message was passed on.

**Fix.** `Endpoint` trims a token, and refuses one that is not printable ASCII. The error names only the member. Java's `Endpoint` does the same, although its library showed nothing.

**Tests.** `test_a_token_is_trimmed_or_refused_and_never_shown`, `aTokenIsTrimmedOrRefusedAndNeverShown`.

**Cost.** None.
