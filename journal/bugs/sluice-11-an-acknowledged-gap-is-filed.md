# sluice-11: an acknowledged gap is filed after all

**Found by** a test that was written for the fix of [sluice-3](sluice-3-a-wallet-that-came-back-had-a-gap.md).

**How it shows.** A wallet moves during `--unwatch`, and the bank acknowledges that. A feed that passes the stretch again files those movements, so a bank that has booked them in another way counts them twice.

**Cause.** A wallet has one beginning, and no holes.

**Fix.** An acknowledgement stores the stretches that the surveys have found, in the database and in the file beside it, and the feed leaves those out. A call that names the wallet with a `from` shortens them, since status 200 must mean that it has got what it asked for. They never grow, so the two places merge by the least end.
A loss uses positions again, and a hole would then hide new payments. So each has the digest of the block at its end, and counts only in a log that leads there. A rewind keeps the part before it of one that the loss has reached. A count of losses would have needed no call, but those of earlier releases have none.

**Test.** `an_acknowledged_gap_is_never_filed` has lost its mark, and goes on through a lost database. Our first version also left out what the same call had asked for with a later `from`: `an_acknowledgement_leaves_out_nothing_that_its_call_asks_for`.

**Cost.** The table `booked` in both places, read whenever the watched wallets change. One call to the validators for each batch that reaches into such a stretch.

The digest and the cutting have since given way to [a date](../what-an-acknowledgement-covers.md).
