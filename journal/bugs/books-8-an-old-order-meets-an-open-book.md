# books-8: an old order that an open book had turned away was taken for a final rejection

**Found** by the attack on books, when it was repeated after a fix.

**Cause.** That fix changed the reason for such an order from `duplicate_reference` to `stale_book`. Java's and Python's readers of old folders knew only the first as saying nothing of the key. Rust had one test for both.

**Fix.** So have they.

**Test.** `test_an_early_order_that_came_after_the_book_had_opened_is_no_answer`, through all three outboxes.
