# clients-26: two references that look just the same were two payments

**How it showed.** All three SDKs took `año` with `ñ` as one character and as two, `INV 42` with a space and with a no-break space, and `INV-42` with a soft hyphen after it.
Each pair gave two references, so an outbox would pay both. Spreadsheets, web pages and file systems make such changes by themselves.

**Cause.** The fix of [clients-5](clients-5-outbox-order-of-legs.md) looked only at the first and last character, and its list was short.

**Fix.** Text must be in Unicode's composed form (NFC), and may hold no invisible character anywhere, except a plain space inside. Other text is refused, and not mended, so no accepted text has changed its bytes.

**Tests.** `a_reference_has_one_spelling`, and its namesakes in Java and Python. Those in Rust and Python were seen to fail before.

**Cost and limits.** Text that needs a joiner, as some Persian words and emoji do, cannot be a reference. The protocol crate uses `icu_normalizer`, which the program held already.
Different characters that look alike, such as a hyphen and a dash, still make different references.

**Review.** No SDK changes a text, so two Unicode versions never make two references of one text. An older one may accept a decomposed form of a newer character, which a newer one refuses.
