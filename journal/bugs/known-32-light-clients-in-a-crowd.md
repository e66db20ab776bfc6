# known-32: among many heavy clients, light ones get no favour (open)

**Found by** the simulator's campaign at 52f5ae93. In all three seeds of `overload-100`, light clients had 46% of their transfers acked, where the limit is 95%. With 10 validators seed 22000000 gives 99.8%, and with 22 it gives 96.9%.

**How it showed.** We traced one validator of that seed on b1e7e849. Its room and its reserve were 4,712 bytes each, and both were full within 75 ms of each batch. Then it refused everybody for half a second.
In six seconds it took 161 submissions from 96 clients. Only 15 came from light ones, who send a tenth of the transfers.

**Cause.** D1 lets a client into the reserve by how little it has *had* lately, beside the client that had most. Refused clients try other validators, so all 200 ask everywhere, and each gets less than one transfer through between two sweeps.
A heavy client has then had as little as a light one, and the reserve goes to whoever comes first. The guess that the reserve had shrunk to two transfers was wrong.
The situation shrinks the quotas 128 times. At real sizes it should take that many more clients, which we have not run. We did not find which change lost the 97% of 3eb698f.

**What might mend it.** Count what a client has asked for, too. We have not built that: it changes who is served in every overload, must keep heavy clients' shares equal, and needs a bound on the clients that it remembers.

**Tests.** `d1_light_clients_get_through_however_many_heavy_ones_there_are` is marked, and so is the campaign's `overload-100`, for a share between 0.4 and 0.5.
