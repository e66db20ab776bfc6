# books-14, books-15, books-16: what the attack on books left open

[That attack](../breaking-books.md) calls these limits. We list them as bugs, since each is a false final answer or a second payment, and none has a proof that it cannot be mended.

## books-14: a rejection that a loss has undone

It has two causes, both seen on real processes.

- The table `told` names only the group wallet. So a twin's note goes into that book, and not into the payer's, which is all that `send` searches. **To try:** store the paying wallet too, and carry the key into both books.
- A copy learns of a loss from its new epoch, but payments can land before that. One that was paused and cut off from its database paid in 2 of 2 runs in which the loss took about 3 s. **To try:** let the ledger refuse every head from before a loss, or take no payment until the loss's epoch has ended.

## books-15 and books-16: the gateway

Both are fixed: see [books-15](books-15-a-rejected-copy-and-its-twin.md) and [books-16](books-16-gateways-without-a-common-book.md).
