# sluice-11: an acknowledged gap is filed after all

**Found by** a test that was written for the fix of [sluice-3](sluice-3-a-wallet-that-came-back-had-a-gap.md).

**How it shows.** A wallet moves during `--unwatch`, and the bank acknowledges that. A feed that passes the stretch again files those movements, so a bank that has booked them in another way counts them twice.

**Cause.** A wallet has one beginning, and no holes.

**Open.** Holes would have to outlast a restore, as the wallets do.

**Test.** `an_acknowledged_gap_is_never_filed`, which is marked.
