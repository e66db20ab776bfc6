# books-3: `cancel` said that nothing was paid under the reference of an applied settlement

**Found** by an attack on books from outside.

**How it showed.** A cash agent without an account settled a hold under a reference, and so got its first money. `cancel` then said that nothing had been paid, and a repeat was called cancelled.

**Cause.** Only a wallet with an account could open a book. After `no_account`, every outbox signed the settlement again without a claim, so its key was in no book.

**Options.** Refusing such a settlement is sound, but a desk's key without an account is a use that the guide shows. Opening the book only if the settlement credits its resolver mends this case, and not that of a resolver that is funded later.
A book for every resolver would cost memory without a reserve.

**Fix.** An applied settlement or release opens a book for its signer, out of a fixed room. Once that is used up, the answer is `no_account`. No outbox drops its claims any more, and that rule is deleted from all three.

**Tests.** The two scenarios of resolvers in `sdk/once.json`.

**Gain and cost.** Such a resolver's repeat now gets its receipt. An outbox must be able to read the resolver's book.
