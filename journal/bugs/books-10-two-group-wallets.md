# books-10: two connectors with the same options paid a key twice

**Found** by the attack on books.

**How it showed.** One copy began with Alice's wallet, and one with Carol's, each on its own database. Both then got both keys. Each started without a word, and a key that they got at once was paid twice.

**Cause.** Without `--group-key`, a connector took the group wallet that its database named. The bank had never chosen that, and the two databases named different ones.

**Fix.** Several wallets always need `--group-key`, or `--keys-per-wallet`. The name in the database now only stops a start with other wallets, and tells which book has the keys so far.
We did not keep the default for a name that was once given. Then equal options could still mean two groups, and the options are all that an operator compares.

**Test.** `two_copies_that_began_with_different_wallets_take_no_group_wallet_from_their_databases`. `a_database_keeps_its_group_wallet_while_wallets_come_and_go` now gives the option for its two wallets.
