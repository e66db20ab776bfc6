# campaign-46: under siege, a client without a token waited 12 s

**Open, and not reproduced.** One run of `scripts/campaigns/siege` on 2ddc45d4 missed its limit of 10 s. The client without a token once waited 11.6 s, was told "busy" 13 times, and lost its connection three times. The one with a token waited at most 1.4 s.

**What we know.** The machine had a load of 70 to 80 on 32 cores, and the report does not say where the time went. That client shares its address and its allowance with the attackers, so its new connections may have met [ports-17](ports-17-handshakes-behind-one-address.md).
A second run timed each attempt. Its longest wait was 3.1 s, in a single request, and no connection was lost. With the careful liar, the longest waits were 9.1 s at 57083689 and 2.3 s on the release.
