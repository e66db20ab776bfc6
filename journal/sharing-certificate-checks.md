# Not every voter need verify every certificate

## The problem

In the first run of 100 validators on real machines at 150,000 transfers a second, BLS took 22% of
all CPU, and CPU was what limited the run. Most of that was every validator verifying all 1,000
certificates a second, at 0.43 ms each.

## Options

- **Verify nothing that one holds.** A voter that has the batch on its own disk has no need of the
  certificate: either some honest voter verified it, or f+1 honest voters hold the batch. That would save
  nearly everything, and keeps batches available. But a lying leader could then get a block committed whose
  certificates are garbage, and we promise that an auditor can check every one. Not built.
- **Verify only the sum of a block's certificates.** That saves the random weights and subgroup
  checks, perhaps a quarter, but again leaves single certificates unproven. Not built.
- **Name 2f+1 checkers for each certificate.** The other f and f liars are one short of a QC, so an honest
  validator has verified every certificate of a certified block. No promise changes.

We took the third (V4). With it, a validator also begins no block while six checks are running, and
skips those that are certified meanwhile, and a block is cut into fewer parts.

    tidewater-lab sim --calm --validators 49 --rate 1000 --seconds 8 --seeds 0 --wan networks/kelpline-wan.toml

| for each validator | signatures verified a second | in how many checks | p50 | p99 |
|---|---|---|---|---|
| before (`dbd3bd7`) | 797 | 232 | 502 ms | 649 ms |
| after | 582 | 170 | 504 ms | 649 ms |

The price is that a validator cannot trust a third of a proposal until its QC arrives, so it starts to
fetch those batches, if it lacks them, one QC later.
