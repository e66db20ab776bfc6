# books-14, books-15, books-16: what the attack on books left open

[That attack](../breaking-books.md) calls these limits. We list them as bugs, since each is a false final answer or a second payment, and none has a proof that it cannot be mended.

## books-14: a rejection that a loss has undone

**Mended.** It had two causes, both seen on real processes.

- The table `told` named only the group wallet. So a twin's note went into that book, and not into the payer's, which is all that `send` searches. The table now has a row for each wallet that claimed the key.
- A copy learns of a loss from its new epoch, but payments could land before that, and a head from before the loss was valid after it. [A claim now holds for one epoch](../claims-and-losses.md), and the loss's epoch takes none.

**Tests.** `a_twin_carries_it_into_the_paying_wallets_book_too`, `a_paused_twin_without_its_database_pays_nothing_that_a_loss_has_freed`, and those whose names begin with `b8_`.

## books-15 and books-16: the gateway

Both are fixed: see [books-15](books-15-a-rejected-copy-and-its-twin.md) and [books-16](books-16-gateways-without-a-common-book.md).
