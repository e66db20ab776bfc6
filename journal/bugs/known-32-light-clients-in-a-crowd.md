# known-32: among many heavy clients, light ones get no favour

**Found by** the simulator's campaign at 52f5ae93. In all three seeds of `overload-100`, light clients had 46% of their transfers acked, where the limit is 95%. With 10 validators seed 22000000 gives 99.8%, and with 22 it gives 96.9%.

**How it showed.** We traced one validator of that seed on b1e7e849. Its room and its reserve were 4,712 bytes each, and both were full within 75 ms of each batch. Then it refused everybody for half a second.
In six seconds it took 161 submissions from 96 clients. Only 15 came from light ones, who send a tenth of the transfers.

**Cause.** D1 lets a client into the reserve by how little it has *had* lately, beside the client that had most. Refused clients try other validators, so all 200 ask everywhere, and each gets less than one transfer through between two sweeps.
A heavy client has then had as little as a light one, and the reserve goes to whoever comes first. The guess that the reserve had shrunk to two transfers was wrong.
The situation shrinks the quotas 128 times. At real sizes it should take that many more clients, which we have not run. We did not find which change lost the 97% of 3eb698f.

There was a second cause. A batch that had waited for the rate cap could be larger, which made the next wait longer. So room came free only twice a second, and the reserve filled in between.

**Fix.** Three quarters of a client's depth in the reserve now go by what it has asked for, refusals included (D1). Those fade by an eighth each second, and are kept for 16,384 clients at most.
A wait for the rate cap no longer makes a batch larger (D3).

| `overload-100`, seed 22000000 | light clients acked, at least 0.95 | goodput, at least 0.9 |
|---|--:|--:|
| before | 0.46 | |
| half of the depth goes by what was asked for | 0.84 | 0.95 |
| three quarters, and a reserve of two steps (00c114cd) | 0.93 | **0.87** |
| three quarters, one step, and small batches: **kept** | 0.965 | 0.99 |

We think that the larger reserve lost goodput because waits passed the 1.5 s after which these clients repeat themselves.
**Only that seed has run with the kept rules.** Seeds 22000001 and 22000002, and fresh ones, have not.

**Cost.** An author at its rate cap seals more and smaller batches. Each refusal costs a look-up in a table.

**Tests.** `d1_light_clients_get_through_however_many_heavy_ones_there_are` and `d3_an_author_at_its_rate_cap_seals_small_batches_often`. Both failed before.
