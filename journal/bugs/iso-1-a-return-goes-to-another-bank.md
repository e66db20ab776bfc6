# iso-1: a return went to another bank, and its `RtrId` paid again

**Found by** a test of the gateway from outside.

**How it showed.** Two banks paid a third with the `EndToEndId` INV-1, one of them with a UETR. The return of that one, by `OrgnlEndToEndId`, went to the other bank. With the UETR added, the same `RtrId` paid again.

**Cause.** The ledger knew a payment only by its first id, so the other payment looked like the only match. `InstdAgt` was not read.

**Fix.** A memo ends with short hashes of `TxId` and `EndToEndId`, so every way to name a payment leads to the same one, and its returns are counted there. Without a UETR, a return must name the paying bank, and must fit exactly one payment.
A payment whose older memo has no ids counts as one that it may mean. Without a date, such a return searches the whole statement: a window that moves could lose the payment, and find a newer one with the same id.
To look for the `RtrId` under each id that the return gives was not enough, since a repeat can also drop the UETR.

**Test.** `OriginalsTest`: `anIdThatTwoBanksHaveUsedIsReturnedToTheOneThatIsNamed`, `anIdThatOneBankHasUsedTwiceIsNotGuessedAt` and `anIdIsNotGuessedAtIfAMemoDoesNotShowItsIds`.

**Cost.** A memo has 100 bytes in place of 84, and an older gateway takes it for another payment's. Whoever may read a payment can test a guess at its ids. Some returns that were paid on a guess wait for one more field.
