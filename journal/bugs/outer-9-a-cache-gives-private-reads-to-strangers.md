# outer-9: a web cache gave private reads to strangers

**Found by** a test from outside, with Varnish in its default settings before a validator.

**How it showed.** After a bank had read its statement with a pass, a stranger got the same page without one.

**Cause.** No answer had `Cache-Control`. A cache knows only `Authorization` and cookies as credentials, and a pass has a header of its own.

**Fix.** Every answer has `Cache-Control: no-store`. It is set where requests enter: in the client port's door, and in the plain server that the admin port and the connector share. So a new route cannot forget it. The console's own copy is gone.
`Vary` would have kept strangers out too, but not a stale status or a stale "pending".

**Test.** `every_answer_forbids_a_cache_to_store_it`.

**Cost.** One header in each answer.
