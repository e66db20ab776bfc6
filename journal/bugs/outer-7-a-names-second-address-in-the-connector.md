# outer-7: the connector never tried a name's second address

**Found** by a test with stand-ins for outside programs.

**How it showed.** A firm, a webhook or PostgreSQL had two addresses, and the first dropped packets. The connector never got through.

**Cause.** No connection had a timeout of its own, so the first address used up the whole call.

**Fix.** An HTTP connection may take 6 s, which the addresses share. The database's driver has no such setting. So at the start, and after each failure to connect, the connector gives each address 2 s. If one is silent, it hands the driver the next that answers as `hostaddr`, and TLS still checks the name.

**Tests.** `a_names_second_address_is_tried_if_the_first_is_silent`, `a_databases_address_is_chosen_only_behind_a_silent_one`.

**Cost.** Each new HTTP connection waits 3 s for a dead first address. A running connector needs about 14 s to move to the database's other one.
