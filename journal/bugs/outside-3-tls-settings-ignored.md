# outside-3: the connector ignored demands for TLS, and logged a passphrase

**Found** by a test of the connector from outside.

**How it showed.** Of four URLs that `psql` refuses or keeps secret, the connector used three, and logged the `sslpassword` of the fourth.

**Cause.** The driver checks no certificate under `sslmode=require`, and logs each unknown parameter with its value. By reading, it also adds the public authorities to `sslrootcert`, so `verify-ca` takes anybody's certificate.

**Fix.** The URL and libpq's variables are checked first. Whatever would be ignored is refused by its name, but for a list of harmless settings. Only `verify-full` may name an authority. That still takes a public certificate for the same host name, which the manual says.

**Test.** `a_demand_for_tls_that_would_be_ignored_is_refused_and_shows_no_secret`.

**Cost.** Such URLs must be changed.
