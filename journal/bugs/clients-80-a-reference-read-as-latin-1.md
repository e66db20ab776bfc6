# clients-80: UTF-8 that was read as Latin-1 made a second reference

**How it showed.** It was the limit that [clients-73](clients-73-a-character-lost-in-decoding.md) left. A program that reads `año` from a UTF-8 file as Latin-1 or Windows-1252 gets `aÃ±o`, and would pay that invoice again.

**Cause.** Those are valid letters, so the list of refused characters let them through.

**Fix.** Such text can be recognized as a whole: it is not ASCII, and its bytes in Windows-1252 are valid UTF-8. All three SDKs refuse it.

Other encodings can give any letters. But an SDK is given text, and other text is rightly another reference, so only whoever decodes the bytes can prevent that.
The command and `payout.py` read only UTF-8, and the gateway takes only UUIDs. `Pay.java` left it to the locale, and now refuses a reference beyond ASCII unless that is UTF-8.

**Tests.** `a_reference_that_was_read_as_latin_1_or_windows_1252_is_refused` and its namesakes in Python and Java failed before.
So did `test_the_java_example_takes_a_reference_beyond_ascii_only_as_utf_8`, but only for the error's text: the C locale is the one other that every machine has, and what it makes was refused already.

**Cost.** A few true texts are refused too, such as `CAFÉ–42` with a dash, whose only two such characters happen to form one in UTF-8. A payment that was made under a refused text can be repeated by its reference's hexadecimal digits.

**Review.** We tried each word beyond ASCII in the translations of a Debian system, also in capitals. None was refused in French, German, Swedish, Danish or Finnish. In Spanish, Portuguese, Icelandic and Vietnamese the rule met one each, which ended in a quotation mark or an ellipsis.
Until [clients-87](clients-87-czech-and-slovak-words.md), Czech and Slovak lost about 2 in 1,000, such as `VÝŠKU`, if the reference has no other such letter. That is an error before anything is signed. By reading, the three SDKs refuse the same texts: the five bytes on which their tables differ are control characters.
