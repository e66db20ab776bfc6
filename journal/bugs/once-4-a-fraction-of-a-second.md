# once-4: a time stamp with a fraction was paid again after a spreadsheet had saved it

**Found by** an attempt to break the fixes of `pay-file` and the connector.

**How it showed.** Gnumeric saves `2027-01-15 10:30:15.123456` as `2027/01/15 10:30:15.123`. The row was paid again. The fix of connect-1 had brought this in.

**Cause.** Two dates were of one series whatever the length of their fractions, and 123456 and 123 were other numbers.

**Fix.** A fraction's length is part of the series, and its value tells no two references apart. A fraction of zeros may have been rounded up, so it is of no series.

**Test.** `no_respelling_is_paid_again_with_or_without_the_outbox` and `what_spreadsheets_make_of_a_reference_is_noticed`.

**Cost.** Two such references of one second, to one payee and in different files, need `--new=CODE`.
