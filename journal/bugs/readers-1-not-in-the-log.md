# readers-1: a paid transfer was "not in the log"

**Found** by a test of readers from outside.

**How it showed.** With only a lagging validator in reach, the connector gave 404 for a receipt and for the repeat of a settlement, and `hold-status` denied the hold.

**Cause.** `Resolution::Pending` means that nothing is certain, and two callers took it for absence. Python and Java have no such caller.

**Fix.** Both use `find_transfer`, which alone makes a `NotInLog`: from f+1 signatures on "expired", or on a time that shows the deadline to be impossible. All else is 503 or exit code 6. That includes f+1 times "pending", since the transfer may be applied a moment later.

**Test.** `nothing_is_denied_without_proof`.

**Cost.** An unknown id gets 503 until its deadline has passed.
