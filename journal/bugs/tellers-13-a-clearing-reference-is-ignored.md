# tellers-13: a return was asked for the `OrgnlClrSysRef` that it had

**Found by** a test of the paying programs from outside.

**How it showed.** Two payments had one `EndToEndId` and their own `TxId`s. A return by the first id and the camt.053's reference stayed `PDNG`.

**Cause.** That reference counted only if it stood for the id that the return gave.

**Fix.** It chooses among all payments with that id.

**Test.** `OriginalsTest.anIdThatTwoBanksHaveUsedIsReturnedToTheOneThatIsNamed`.

**Cost.** None.
