# reading-9: `sslrootcert` did not shut out the public authorities

**Found by** reading the driver for [outside-3](outside-3-tls-settings-ignored.md).

**How it showed.** With `sslmode=verify-full` and a bank's own authority, the connector also took a public authority's certificate for the same host name. `psql` would not. `verify-ca`, which would take one for any name, is refused.

**Cause.** sqlx adds `sslrootcert` to a built-in list.

**What we looked at.** It has code for an empty list, but every feature that chooses its cryptography also chooses a list, and it takes no TLS settings of ours. The system's list in place of the built-in one would add more authorities, and can be emptied only for the whole process, with the webhook and the validators.

**Fix.** Only sqlx uses that list, so the workspace puts an empty crate in its place. That is five lines, where a fork of the driver or a TLS tunnel would be hundreds. Without `sslrootcert`, the connector names the system's file.

**Test.** `only_the_named_authority_is_trusted_or_else_the_systems`. We have no public authority's key, so its server shows a certificate that only names ISRG Root X1 as its issuer.
Before the fix the connector tried that root's key, and found fault only with the signature. Now it says `UnknownIssuer`.

**Cost.** `verify-full` without `sslrootcert` needs the system's file of authorities. The container has it.
