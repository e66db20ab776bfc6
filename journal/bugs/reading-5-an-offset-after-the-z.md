# reading-5: `--at 2027-01-08T09:30:00Z+02` was taken for UTC

**Found by** a test of readers from outside, as a lead.

**How it showed.** The command took the date, and so answered for a moment two hours off.

**Cause.** The date library's lenient parser ignores what follows a `Z`.

**Fix.** After the seconds only a fraction and one `Z`, or a whole offset, may follow. All dates in arguments go through this one function.

**Test.** `dates::tests::nothing_after_the_seconds_is_ignored`.

**Cost.** None.
