# clients-73: a character that was lost in decoding made a second reference

**How it showed.** In a review. Without a locale, as under cron, Java reads the argument `año` as `a`, two U+FFFD and `o`. So `Pay.java` gave one invoice two references, one from a shell and one from cron, and would pay both.
Two invoices that differ only in such a letter got the same reference.

**Cause.** The list of [clients-26](clients-26-references-that-look-the-same.md) lacked U+FFFD. It also lacked three rare ranges that Unicode says are not drawn.

**Fix.** All three SDKs refuse U+FFF0 to U+FFFF, U+1BCA0 to U+1BCA3 and U+1D173 to U+1D17A.

**Tests.** `a_reference_has_one_spelling` and its namesake in Java have new cases, and Python has `test_a_reference_with_a_lost_or_a_rare_invisible_character_is_refused`. All failed before.

**Cost and limits.** A payment that was made under such a text can be repeated only by its reference's hexadecimal digits. Text that was decoded into other valid letters, as from UTF-8 read as Latin-1, was left to [clients-80](clients-80-a-reference-read-as-latin-1.md).

**Review.** The three lists are the same, and Java and Python refuse half a surrogate pair too. The older tests only gained cases.
