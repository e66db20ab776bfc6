# reading-8: `authorization: bearer` got 401

**Found by** a test of the connector from outside, as a lead.

**How it showed.** The right token was refused, by the connector and by validators.

**Cause.** Both compared the scheme exactly, and HTTP lets it be in any case.

**Fix.** Both ignore its case. The token's still counts.

**Tests.** `the_scheme_of_the_token_may_be_in_any_case` and `the_scheme_of_a_credential_may_be_in_any_case`.

**Cost.** None.
