# listed-18: a first reading of a book starts again if it fails

**Found by** a reading of the project's own records.

**How it shows.** An outbox reads a long book for the first time, and an outage ends that reading. The next try reads all of it again, and payments wait for that. Carrying 100,000 keys over from an earlier release holds payments up too, for 22 s.

**Cause.** A book is read from its signed head backwards. A copy is a head with all entries before it, so a reading that has not reached the beginning is no copy, and is dropped.

**Still open.** No fix has been tried. Each of the three SDKs would need a second kind of copy, which has a head and a cursor, and which no search may use.

**Test.** `a_first_reading_that_has_failed_goes_on_where_it_was` is marked as expected to fail.
