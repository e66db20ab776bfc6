# clients-88: with another wallet and another salt, the gateway pays again (open)

**How it showed.** In the check of the promises. It is what [clients-84](clients-84-another-wallet.md) left, and only the gateway's README said so.
A bank changes both settings, keeps its outbox, and gives a paid message again. Through another provider it is paid a second time. Through the same one, by reading, it gets `RJCT AM05`.

**Cause.** A bank is its wallet and its salt, and banks may share an outbox. So the gateway cannot tell a bank that has changed both from a second bank.

**Test.** `aUetrIsNotPaidAgainWithAnotherWalletAndAnotherSalt` is expected to fail.

**Why it is open.** No fix has been tried. An outbox that takes only one pair would close it, but banks could then no longer share one.
