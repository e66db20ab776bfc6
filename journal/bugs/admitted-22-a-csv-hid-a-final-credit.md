# admitted-22: a CSV statement hid a final credit

**Found by** a test of what the project's own records admit.

**How it showed.** Clocks were a day ahead for one payment. The CSV up to now closed 700.00 below the balance, and said nothing.

**Cause.** Only the JSON and the text had `post_dated`. A proof lost it too, since it keeps the end that was reached and not the one that was asked for.

**Fix.** The CSV names each such payment in a row without a position or an amount. A proof shows all that is dated after its closing block, and an interim camt.053 says that it lacks some. An ordinary row was the other choice. But each statement until that date would repeat it, and a simple importer would book it every time.

**Test.** `t2_each_form_of_a_statement_shows_a_payment_that_was_dated_ahead`, `test_a_csv_names_a_payment_that_was_dated_ahead`, `chainedStatementsRepeatNoPaymentThatWasDatedAhead`.

**Cost.** None while clocks are right. Otherwise a long CSV reads its temporary file a third time.
