# bursar-7: the comparison after an upgrade was slow for many wallets

**Found by** a test of the connector's fixes from outside. The fix of sluice-3 had caused it.

**How it showed.** With 5,000 watched wallets, readers got 503 for 63 s, on three shared cores.

**Cause.** Each account that was older than its watching took a dated balance, with signatures of its own. We first guessed that it waited for the validators, and compared 64 at once in place of four. That gave 92 s on two busier cores, so it gained nothing that we could see.

**Fix.** A wallet with up to 64 transfers takes no dated balance. Those whose counts differ are read whole and together, and share their blocks' signatures. The same probe now takes 3 s, on two shared cores.
That reading also loaded every wallet's movements in its stretch from the database, which a large feed could not have finished. It now asks only for the wallets that it compares.

**Test.** None, since tests assert no speed.

**Cost.** An older wallet with a longer history still takes about 15 ms.
