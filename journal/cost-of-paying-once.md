# What the fixes since b1e7e849 cost

b1e7e849 and cac093b4 ran in turn, three times each, as release builds on an idle machine with 32 vCPUs. Each network had four validators, and every promise held.

| run | b1e7e849 | cac093b4 |
|---|---|---|
| `tidewater-lab bench --validators 4 --rate 20000 --seconds 15`: p50, ms | 38, 40, 40 | 39, 41, 40 |
| the same: p99, ms | 113, 113, 134 | 105, 110, 132 |
| the same: CPU for a transfer, µs | 85, 87, 87 | 85, 88, 87 |
| `pay-file` with 20,000 rows on `localnet`, ms | 1,148, 1,248, 1,132 | 1,467, 1,369, 1,394 |
| ten times `send --reference`, ms | 520, 502, 523 | 572, 583, 558 |

The validators show no cost. `pay-file` takes a fifth longer, and `send` a tenth. We did not measure which fix costs what. The connector, the other SDKs, long links and large committees were not measured.
Each bug's note has its other costs.
