# known-29: a full room blocked a first change of key, and a first freeze

**Found** when [`max_settings` was added](../compact-rows.md), and listed again by a reading of the records.

**How it showed.** In a ledger whose room for settings was full, an owner could not replace a stolen key. A rich stranger can fill that room.
Freezes have a room of their own, which only their issuer fills, but a thief with many accounts can make it do so.

**Cause.** To lower the memory bound, there were fewer places than accounts. Whatever their price, somebody can then be left without one.

**Fix.** From version 6 every account has a place of its own, and the bound counts it. Only a policy, which is four times as large, still needs room.

**Rejected.** A second room for wallets with much money: the same money can fill it, wallet after wallet. A second room that locks more reserves: it shuts out the poor first, and can still be filled.

**Tests.** `e20_a_full_room_keeps_nobody_from_stopping_a_thief`, and `e20_the_bound_has_every_accounts_own_place_however_small_the_room`. The test of the full rooms runs on version 5.

**Cost.** The bound is 258 bytes for each possible account, not 50. That is 1,884 MiB more with the defaults, and about 19 GiB more for 100 million accounts, both computed. Real use is the same.
The rooms for new accounts, policies and holds can still be filled: see [holds-1](holds-1-the-room-is-cheap-to-fill.md).
