# ports-20: a flood of connections with a token closed other clients' connections, and its own payments'

**How it showed.** In the flood of [campaign-5](campaign-5-lookups-after-an-outage.md), submissions failed with "connection reset", while lookups opened thousands of connections a second.

**Cause.** The table of connections counted all credentials as one owner, whose oldest connection gave way. That is just the long-lived stream on which a bank submits, even if the flood is another bank's.

**Fix.** Each credential is an owner, and the one with the most connections gives way. It first loses those on which it has never submitted.
Strangers get no such preference, or a flood of them would submit once on each connection, and outlast the newcomers that have yet to show a token.

**Tests.** `a_credentials_connections_push_out_none_of_another_that_has_fewer` and, on sockets, `a_credentials_reads_push_out_no_connection_on_which_it_submits`.

**Cost.** A credential that has filled the table with connections on which it once submitted loses its newest one for reads first.
