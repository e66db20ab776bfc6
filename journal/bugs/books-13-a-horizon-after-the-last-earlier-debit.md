# books-13: a Java outbox with a horizon never paid again from an upgraded wallet

**Found** by an attack on books from outside. Every call ended as "not known".

**Cause.** If the newest debit from before the book was already beyond the horizon, the proof asked for an old count without `next`. Validators give that only while the account has not moved.

**What failed.** Giving the opening entry's cursor as `next`. It may name a credit that is 63 movements later, and validators refuse that.

**Fix.** The newest block of debits is always read, so there is always a debit to name.

**Test.** `aHorizonAfterTheLastEarlierDebitStopsNoPayment`.
