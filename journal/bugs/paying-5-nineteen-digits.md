# paying-5: a camt.053 could have an amount that its schema refuses

**Found by** a reading of the code.

**How it showed.** A credit of 10,000,000,000,000,000.01 USD was printed, with exit code 0.

**Cause.** The ledger's amounts have up to 20 digits, and the schema's 18.

**Fix.** Such a day is refused, with exit code 2.

**Test.** `OriginalsTest.aStatementWithAnAmountThatItsSchemaCannotHoldIsRefused`.

**Cost.** That day needs `tidewater statement`.
