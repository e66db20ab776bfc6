# ledger-2, ports-6: reading an earlier balance of a busy account held execution up

**How it showed.** At 25,000 payments a second, 218 anonymous reads a second of one busy account raised the median wait from 58 ms to 6.5 s.

**Cause.** A read holds the ledger's lock while it winds the account back. It undid every movement of the last 5 s, one at a time: 4.4 ms at 150,000 a second.
The executor takes that lock for each batch. Settings and snapshots took the same walk, and free changes of settings had a walk of their own.

**Fix.** One step for each block. Each movement names the account's first in its block, and that one holds the count before it. Both fit in four bytes that were padding.
Of a wallet's settings the undo log keeps only how the block found them.

**Test.** `e11_an_account_is_wound_back_through_a_block_in_one_step`. The property tests of earlier balances, roll-backs and snapshots check the answers.
A read of the busy account now takes 3 µs. With 863 reads a second from outside, the median wait was 125 ms on a busy machine.

**Cost.** A repeated movement in a block reads the one before it. No format changed.
