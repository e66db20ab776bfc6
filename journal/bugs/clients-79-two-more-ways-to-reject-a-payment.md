# clients-79: two more ways in which the gateway rejected a transaction that was paid

**How it showed.** In a review of [clients-72](clients-72-rejected-and-paid-under-other-settings.md).

1. A gateway finds a UETR free, and is slow. Another payment takes that UETR, a second gateway rejects the first transaction with `AM05`, and the other payment expires. The slow gateway then paid it.
2. The disk fails while Java's outbox looks for a second attempt. `Outbox.find` gave the first, which had expired, so a gateway whose settings had changed said `RJCT`. The second may have been paid.

**Cause.** That `AM05` was not remembered. And `Files.exists` says no for any error.

**Fix.** Every `AM05` for a valid transaction is now noted like the other rejections, which a signer looks for after it has stored its order. An error in looking for an attempt is an `IOException`.
Rust and Python have no `find`, and their outboxes go on to read the next file whenever an attempt has expired.

**Tests.** `norOnceTheOtherPaymentOfItsUetrHasExpired` and `anAttemptThatCannotBeSeenIsNotTakenForNone` failed before.

**Cost.** One synced file for each such `AM05`.

**Review.** By reading: a note never hides a payment, since a rejection looks for the order afterwards and reports its receipt. A kill before the note has reported nothing.
