# limits-33: the bound on memory leaves out new accounts

**It is open.** The plan has room for a million new accounts, or a quarter more than genesis has. Only the rate caps and the reserve limit how many are opened, and none is ever closed.

**Why it is not fixed.** Every validator must accept the same accounts, so a limit must be a rule of the ledger, which the members can amend. Whoever reached it would then keep
every honest newcomer out. The other way is to keep accounts on disk. We have tried neither. Until then, set each currency's reserve so that a million of them are dear.

**Test.** `the_bound_has_room_for_the_accounts_that_can_be_opened_in_an_hour`, which is expected to fail. It compares the plan with the rate caps, and opens no accounts.
