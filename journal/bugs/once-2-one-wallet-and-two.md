# once-2: copies with one wallet and with two paid a key twice

**Found by** a test of the connector from outside.

**How it showed.** A copy with wallet A paid a key. A busy copy with A and B then paid it from B.

**Cause.** A copy with one wallet never signed with a group key, so the other's survey was out of date and met no claim.

**Fix.** Before its first payment, a copy with one wallet reads that wallet's marker, and signs with the group key that it names. So does `pay-file`.

**Test.** `connector_keys::a_key_is_paid_once_while_two_wallets_become_one`.

**Cost.** One more reading for each start, and a second signature for a wallet that has been in a group.

**What is left.** A copy that paid before there was a marker does not learn of it, and `a_key_is_paid_once_while_one_wallet_becomes_two` is expected to fail. The cure is to look for the marker in each reading, and to hold a new group's first payment until older readings and orders have run out. It has not been tried, for lack of time. A copy also never reads the debits of a wallet that it lacks.
