# clients-88: with another wallet and another salt, the gateway paid again

**How it showed.** In the check of the promises. It is what [clients-84](clients-84-another-wallet.md) left, and only the gateway's README said so.
A bank changed both settings, kept its outbox, and gave a paid message again. Through another provider it was paid a second time.

**Cause.** Banks could share an outbox, so the gateway could not tell a bank that had changed both settings from a second bank.

**Fix.** An outbox serves one wallet and one salt. One file, `NETWORK.bank`, names the pair, in the place of the two files of clients-78, clients-84 and clients-86.
Without it, an outbox that holds a gateway's orders must hold one of this pair.

**Test.** `aUetrIsNotPaidAgainWithAnotherWalletAndAnotherSalt` failed before.

**Three tests had two banks on one outbox.** In `anotherWalletIsRefused`, and in the race of clients-86, the second bank now pays through an outbox of its own. All their refusals are as before.
In `anUnseenAttemptIsNotTakenForNoneThroughAnotherProvider` the other payer keeps its notes elsewhere, and the assertions are unchanged.

**Cost.** Two banks' gateways can no longer share an outbox. A bank that moves to a new wallet needs a new outbox, which knows nothing of its earlier payments.

**Review.** No way to pay twice was found while the note is kept, by reading kills, races, the guide's steps and ordinary orders in the same outbox. The changed tests are as strict: they lose only the sharing, which was the bug.
Three limits remain. The `.salt` and `.wallet` files of the builds since clients-78 are not read, so such an outbox goes by its orders. If two banks did share one, the first to run takes it, and the other needs a copy without the note, not an empty folder.
And before there is a note, any wallet's two-leg order with a UUID for its reference and a memo of 64 or 72 bytes looks like a gateway's. A first gateway then gets only `PDNG` there.
