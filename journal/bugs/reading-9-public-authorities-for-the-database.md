# reading-9: `sslrootcert` does not shut out the public authorities

**Still open.** Found by reading the driver for [outside-3](outside-3-tls-settings-ignored.md).

**How it would show.** With `sslmode=verify-full` and a bank's own authority, the connector also takes a public authority's certificate for the same host name. `psql` would not. `verify-ca`, which would take one for any name, is refused.

**Cause.** sqlx adds `sslrootcert` to a built-in list.

**What we looked at.** It has code for an empty list, but every feature that chooses its cryptography also chooses a list, and it takes no TLS settings of ours. The system's list in place of the built-in one would add more authorities, and can be emptied only for the whole process, with the webhook and the validators.
What is left is a fork of the driver, or a TLS tunnel of our own in front of it. Neither has been built.

**Test.** None: it takes a public authority's certificate, with its key.
