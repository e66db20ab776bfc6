# turncoat-2: short pages hung Python's and Java's outboxes

**Found** by a test with one liar, from outside.

**How it showed.** A liar gave true pages of a book, each short and just in time. Python would have needed 18 minutes for 3,000 entries, and Java 90 s for 50,000.

**Cause.** Each page was a new read with its own patience, and whoever won one stayed first. Java moved a validator back only below 1,024 entries.

**Fix.** A validator that gives only a part of what was asked, at under 16,384 entries a second, goes to the back for all later reads. In Python the same holds for records, at 128 a second. Java already moved back any that gave only some.

We considered a clock and a table of paces for each reading. A catch-up is a new reading every few seconds, though, so the liar would have cost each one a slow page. The roster's line lasts, and needs no new state.

**Tests.** `test_a_liar_with_short_pages_does_not_get_to_give_the_whole_book`, `ShortPagesTest`.

**Cost.** Each liar at the front still costs one page's patience: 0.5 s in Python and 2 s in Java. An honest validator on a link of under 6 Mbit/s is moved back too.
