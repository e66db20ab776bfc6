# clients-84: with another wallet in its settings, the gateway paid again

**How it showed.** In a review of [clients-78](clients-78-another-salt.md).

1. A bank puts another wallet's key in its settings, and gives a message again. Through another provider, a paid transaction was paid a second time. Through the same one, by reading, it got `RJCT`, or `PDNG` for good.
2. An outbox with no `.salt` file, as after an upgrade or a restore of the orders alone, took any salt. With a wrong one it said `RJCT` for what was paid, and from then on it refused the right one.

**Cause.** Orders are found by the wallet and recognized by the salt, and only the wallet was tied to its salt. And nothing compared a first salt with the orders that were there.

**Fix.** The salt is tied to its wallet too. Before either file is made, the gateway reads the orders: each shows its salt, by the short hash of the currency that it pays.
If some have this wallet or this salt, one must have both. Otherwise every transaction gets `PDNG`.

**Tests.** `anotherWalletIsRefused` and `anOutboxWithoutItsNotesStillKnowsItsSaltAndItsWallet` failed before.

**Cost.** One more small file to read for each transaction, and one pass over the outbox when a bank first uses it. Banks that share an outbox need a salt each.
Another wallet with another salt is another bank, as a new outbox would be. Rejections do not show their salt, so an outbox that has lost both files and holds no order of this bank takes any.

**Review.** Two gateways that start at once could lock a wallet out: [clients-86](clients-86-a-race-for-a-salt.md). By reading, nothing is paid or rejected before both files are there, and the first order or rejection syncs their names.
The two limits are in the gateway's README, and we left them. A reference [belongs to a wallet](../../sdk/README.md#the-outbox), so another bank may pay the same UETR, and nothing tells that from a bank that has changed both settings.
And an outbox protects only while [it is kept](../../docs/guide.md#after-a-timeout): one that has lost files may have lost its rejections too.

**Since then** an outbox serves one bank, and one file names its wallet and its salt: see [clients-88](clients-88-another-wallet-and-another-salt.md).
