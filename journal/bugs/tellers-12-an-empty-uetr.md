# tellers-12: the gateway rejected a paid transaction whose UETR had become empty

**Found by** a test of the paying programs from outside.

**How it showed.** The repeat had `<UETR/>`, `NOTPROVIDED` or 35 characters of it, and got `RJCT`.

**Cause.** The element counted as a UETR of its own, so no twin with a UETR was sought.

**Fix.** Only a true UETR counts.

**Test.** `RepeatsTest.aRepeatIsNotRejectedIfOnlyTheElementOfItsUetrIsLeft`. `GatewayTest` expected `RJCT` for two such copies of a transaction that it paid. They have their own `EndToEndId`s now.

**Cost.** None.
