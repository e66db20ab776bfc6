# clients-28: one rare character made the gateway's whole report unreadable, after it had paid

**How it showed.** A valid pacs.008 had a character beyond U+FFFF in an `EndToEndId`, as some Japanese names have. Every transaction was paid, the exit code was 0, and the pacs.002 was not XML.
Each repeat gave the same. A control character from an XML 1.1 message did it too, and so did a reason that was cut in the middle of a character.

**Cause.** Prowide's writer escapes each half of a surrogate pair alone, and passes control characters on.

**Fix.** The gateway escapes whole characters itself. One that XML 1.0 cannot hold becomes U+FFFD.

**Test.** `theReportCanBeReadWhateverCharactersTheMessageHas`, which failed before.

**Cost.** None.
