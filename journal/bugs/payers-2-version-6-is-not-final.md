# payers-2, reads-2: version 6 of 922273b3 differs from today's (left so)

**Found by** two attempts to break later fixes.

**How it showed.** A network that 922273b3 had founded in version 6 held [ledgerrun-1](ledgerrun-1-a-removed-policy-pays-twice.md)'s second payment. Later validators abort when they replay that block, and the audit exits with 7.
The validators of 922273b3 also refuse the bound passes that later clients send in version 6.

**Cause.** Version 6 has gained rules since that commit: those of ledgerrun-1, memory-1 and steps-1, and bound passes.

**Why it is left.** Version 6 is unreleased, and gathers every rule that changed after b1e7e849. A version for each commit in between would keep its faulty rules in the code for good.
Versions 1 to 5, and all that b1e7e849 and the releases before it stored, are untouched. A network of version 6 from an unreleased commit must be founded anew.
