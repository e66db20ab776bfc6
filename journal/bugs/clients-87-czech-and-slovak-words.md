# clients-87: Czech and Slovak words were refused as references

**How it showed.** The rule of [clients-80](clients-80-a-reference-read-as-latin-1.md) refused words such as `VÝŠKU`, `TÉŽ` and `Úžas`, before anything was signed.

**Cause.** In Windows-1252, one of `ÉÍÓÔÚÝ` followed by one of `ŠŽšž` is valid UTF-8.

**Fix.** Text with only those ten letters beyond ASCII is not taken for misread, in all three SDKs. `Ä` is not among them, since `ÄŽ` is a misread `Ď`.

**Tests.** `czech_and_slovak_words_are_not_taken_for_misread` and its namesakes in Python and Java failed before.
In the translations of a Debian system, no Czech or Slovak word is refused now, where 96 of 53,000 were. Of 920,000 words in all languages, none passes when it is misread.

**Cost.** Misread text passes if it had nothing beyond ASCII but the 24 characters that those pairs stand for. They are combining marks and rare letters, such as Pashto's U+069A, which words have only beside other letters beyond ASCII.

**Review.** Nothing was found, by reading. The three SDKs and docs/formats.md list the same ten letters, byte for byte, and state the same rule.
Only Rust's test for misreading takes U+0080 to U+009F for bytes, and all three refuse those as invisible anyway.
