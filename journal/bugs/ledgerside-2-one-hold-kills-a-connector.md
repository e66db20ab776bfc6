# ledgerside-2: one hold killed a connector

**Found by** a test of the access guards from outside.

**How it showed.** `POST /v1/holds` with `"expires_in": "18446744073709551615s 1000000000ns"` got no answer, and the process ended.

**Cause and fix.** Those of [ledgerside-1](ledgerside-1-one-get-kills-a-validator.md). The call now gets 422.

**Test.** `a_sum_that_would_overflow_is_refused_however_it_is_spelled`. A lint keeps the connector from calling the library directly.
