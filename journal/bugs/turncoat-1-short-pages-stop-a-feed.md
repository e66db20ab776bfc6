# turncoat-1: short pages stopped a connector's feed

**Found** by a test with one liar, from outside.

**How it showed.** A liar gave each page of a book with one entry, after 1.7 s. After 60 s the feed had none of 200 payments.

**Cause.** Each page was a read with its own patience, and whoever won one was asked first for the next.

**Fix.** A part of a book at under 16,384 entries a second moves its giver to the back of [the line](../one-line-for-all-reads.md).

**Tests.** `who_gives_a_short_page_of_a_book_is_not_asked_for_the_next_read`. On real processes the feed had the credit after 1.9 s.

**Cost.** An honest validator on a slow link is moved back too.
