# What the fixes since b1e7e849 cost

b1e7e849 and 300a1e39 ran in turn, three times each, as release builds on an idle machine with 32 vCPUs. Each network had four validators, and every promise held.

| run | b1e7e849 | 300a1e39 |
|---|---|---|
| `tidewater-lab bench --validators 4 --rate 20000 --seconds 15`: p50, ms | 39, 41, 41 | 42, 39, 39 |
| the same: p99, ms | 104, 98, 123 | 114, 114, 142 |
| `pay-file` with 20,000 rows to one payee on `localnet`, ms | 1,163, 1,237, 1,241 | 2,510, 2,613, 2,318 |
| ten times `send --reference`, ms | 526, 597, 547 | 682, 625, 561 |
| the machine's CPU for all three, s | 172, 166, 169 | 181, 180, 175 |

The median is the same. The 99th percentile was 10 to 19 ms higher in each pair, although the ranges overlap. `pay-file` takes twice as long, and `send` about a tenth longer.
At cac093b4, measured in the same way, the validators showed no cost, `pay-file` took a fifth longer, and `send` a tenth.

We did not measure which fix costs what. The connector, the other SDKs, long links and large committees were not measured. Each bug's note has its other costs.
