# mirror-7: a doubted copy was paid without its UETR

**Found by.** A review of the tests that [the change to doubt](../the-gateway-and-doubt.md) had replaced, and then a test from outside. a2ceeff6 does not have it.

**How it showed.** A paid transaction came again with its UETR and a shortened `EndToEndId`, and was `PDNG`. Without its UETR, that one was paid.

**Cause.** `AM05` had claimed such a copy's aliases. The `PDNG` that replaced it claimed nothing, and the test of this case had been given a rejected first holder.

**Fix.** `Payments.guard` claims the aliases that no holder covers, by a note. Its memo has only the hashes of the ids, so it needs no salt. Its key is random, since an outbox would restore a fixed one after a loss, and it could not be used again.
A failure to make the note changes no answer: an `ACSC` must be given also by a gateway that may sign nothing.

**Test.** `CopiesTest.whatCameUnderAPaidIdIsNotPaidWhenItLosesThat`.

**Cost.** One note and one wait for its receipt, as `AM05` had.
