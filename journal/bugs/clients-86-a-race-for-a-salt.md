# clients-86: a race for a salt locked a wallet out of the gateway

**How it showed.** In a review of [clients-84](clients-84-another-wallet.md). Two banks start on one outbox at once, both with the example's salt. The loser is rightly refused, but it was then refused with any other salt too. It got only `PDNG`, so no answer was wrong.

**Cause.** The file that ties the wallet was made first, and stayed when the second could not be made. A kill between the two could leave the same.

**Fix.** The file that ties the salt comes first. What a race or a kill leaves then holds only a salt that nothing was paid with.

**Test.** The test that is now `aBankThatLosesARaceForAnOutboxIsRefusedAndCanTakeAnother` failed before.

**Cost.** None.

**Review.** Nothing was found, by reading. No order is made until both files are there and agree, and the first order syncs their names. With either file alone, the same settings make the other.
The salt's file alone lets that wallet take another salt, after which the first is refused. Of two salts that race for one wallet, the loser is refused at the second file.

**Since then** an outbox serves one bank, and one file names its wallet and its salt: see [clients-88](clients-88-another-wallet-and-another-salt.md).
