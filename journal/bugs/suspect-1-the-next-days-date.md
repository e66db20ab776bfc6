# suspect-1: a paid transaction without a UETR got `AM05` for the next day's date

**Found by.** A reading of the gateway. An old test asserted it.

**How it showed.** The same ids came again with a later date, and got `RJCT AM05`. New ids then paid the debt twice.

**Cause.** Without a UETR the date was one of the terms, and other terms meant another payment.

**Fix.** That of [swift-5](swift-5-a-moved-wallet.md).

**Test.** `FinalityTest.aPaidTransactionWithoutAUetrIsNotRejectedForALaterDate`

**Cost.** Next month's rent with the same ids is `PDNG`, and no longer `AM05`.
