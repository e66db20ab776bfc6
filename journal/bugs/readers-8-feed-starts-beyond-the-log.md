# readers-8: in an outage, a new feed could begin beyond the log's end

**Found** by a test of the connector from outside.

**How it showed.** With `--from 1000` and no validator up, the connector started, and filed no later credit.

**Cause.** The guard passed if its read failed.

**Fix.** A new database is made only with a position that the validators have confirmed. One that exists needs no validator to start.

**Test.** `only_a_new_database_needs_the_validators_to_confirm_its_first_position`.

**Cost.** A first start with `--from` fails during an outage.
