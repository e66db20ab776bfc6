# admitted-15: the database's password goes to any server

**Found** by a test with a stand-in at the database's address.

**How it showed.** With a plain `postgres://` URL, the stand-in declined TLS, and was sent the password in the clear.

**Cause.** The driver's default is `prefer`, which trusts any server.

**Fix.** With a password, or beyond loopback, the connector starts only if an `sslmode` is named. The password counts wherever it comes from, also `PGPASSWORD` and `.pgpass`. Loopback is not spared, since any user of the machine can listen there while PostgreSQL is down. A Unix socket is.

**Test.** `a_password_or_another_host_needs_a_mode`, and `a_faulty_secret_is_refused_and_not_shown`.

**Cost.** Such a URL needs one more setting.
