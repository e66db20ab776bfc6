# tellers-5: a copy that could not use its marker paid without the group key

**Found by** a test of the connector from outside.

**How it showed.** A copy with wallet A, whose key had been replaced, and a copy with A and B both paid all ten keys. So did a copy whose `--horizon` hid A's marker.

**Cause.** A marker that could not be opened, or was not read, counted as none.

**Fix.** The first gets 422, as with several wallets. `--horizon` needs `--group-key` with one wallet too. `pay-file` goes on without the key: it promises only that its one wallet pays a reference once.

**Test.** `connector_keys::a_copy_with_one_wallet_pays_nothing_if_it_cannot_use_its_marker`.

**Cost.** Such connectors need `--group-key`, and so a second signature on each payment.
