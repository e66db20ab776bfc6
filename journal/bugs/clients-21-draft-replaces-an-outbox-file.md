# clients-21: `payment draft --out` could replace a file of the outbox, or a saved transfer

**How it showed.** `--out` with the name of an outbox's file, or of a file from `send --save`, replaced it without a word. Once the draft had expired, the outbox would have paid that reference again.

**Cause.** A draft could replace any file that holds a transfer, and those two do. The fix of clients-7 protected only keys.

**Fix.** The command replaces no file that is named like one of an outbox, also through a link. A saved transfer is replaced only by a copy with the same id.

**Test.** `a_draft_never_replaces_the_record_of_another_payment`.

**Cost.** `payment sign` refuses an outbox's own file. Sign a copy.

**Review.** A signed draft could still be replaced: see [clients-27](clients-27-draft-replaces-a-signed-payment.md).
