# known-15: a gateway without `bic` paid for another bank

**Found by** a reading of the project's own records, and then shown on the real programs.

**How it showed.** Its first message was another bank's. It paid that from its own wallet, and then left its own bank's messages pending.

**Cause.** It took the first unlisted debtor's bank for its own.

**Fix.** It does not guess. Unless `bic` or a listing with its own wallet names the debtor's bank, the answer is `PDNG`, and asks for the setting. The file that kept the guess is not read.

**Test.** `GatewayTest.withoutItsOwnBicItPaysOnlyForABankThatIsListedWithItsWallet`, in the place of the test of the guess.

**Cost.** A gateway without either setting pays nothing new until it has one.
