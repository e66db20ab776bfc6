# clients-78: with another salt, the gateway rejected what it had paid, and paid what it had rejected

**How it showed.** In a review of [clients-72](clients-72-rejected-and-paid-under-other-settings.md). A bank replaces the secret in its settings, and gives a message again. A paid transaction got `RJCT`, and a rejected one was paid.

**Cause.** An order and a rejection are both recognized by a memo, which is made with the salt. Only the documents said never to change it.

**Fix.** A bank's first transaction leaves a hash of the salt in the outbox, and the first writer wins. With another salt every transaction gets `PDNG`, and the reason says why.

**Test.** `anotherSaltIsRefused` failed before, with both wrong answers.

**Cost.** One small file for each bank's wallet, which is read for each transaction. An outbox of an earlier build takes the salt of its next run.

**Review.** The wallet is a setting too, and an outbox without the file took a wrong salt: [clients-84](clients-84-another-wallet.md). By reading, no kill or rival leaves a file that is half written.

**Since then** an outbox serves one bank, and one file names its wallet and its salt: see [clients-88](clients-88-another-wallet-and-another-salt.md).
