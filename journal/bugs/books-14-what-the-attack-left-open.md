# books-14, books-15, books-16: what the attack on books left open

[That attack](../breaking-books.md) calls these limits. We list them as bugs, since each is a false final answer or a second payment, and none has a proof that it cannot be mended.

## books-14: a rejection that a loss has undone

It has two causes, both seen on real processes.

- The table `told` names only the group wallet. So a twin's note goes into that book, and not into the payer's, which is all that `send` searches. **To try:** store the paying wallet too, and carry the key into both books.
- A copy learns of a loss from its new epoch, but payments can land before that. One that was paused and cut off from its database paid in 2 of 2 runs in which the loss took about 3 s. **To try:** let the ledger refuse every head from before a loss, or take no payment until the loss's epoch has ended.

## books-15: a rejected copy, and its twin in flight

The copy's note uses up only its own key and aliases. The form with a UETR counts as the corrected payment, even if it was signed first. 5a038357 held the copy back while that form was in flight.
`norDoRivalsBothPayAnyOtherTwoForms` was changed to expect the `RJCT`, so it is weaker than it was. **To do:** restore its assertion with the fix, or prove that no gateway without shared state can tell the two orders of events apart.

## books-16: gateways without a common claim

A wallet that is listed by its address is searched, but gets no claim. **To try:** refuse such a setting unless it says that the other wallet pays no more, as the connector refuses several wallets without a group key.
