# connect-1: a date in another order was paid twice

**Found** by a test of `pay-file` from outside.

**How it showed.** `2027/01/15` came back from a spreadsheet as `1/15/2027`, and was paid again.

**Cause.** Two dates with the same separators counted as a series, wherever the year stood.

**Fix.** [Telling references apart](../telling-references-apart.md). The numbers of a series must differ in whatever order they are read.

**Test.** `no_respelling_is_paid_again_with_or_without_the_outbox`.

**Cost.** `02/01/2027` after `01/02/2027` needs a code.
