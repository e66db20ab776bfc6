# limits-33: the bound on memory left out new accounts

**How it showed.** By arithmetic. The plan had room for a million new accounts, or a quarter more than genesis has. An issuer can mint its own reserves, so at the rate caps it could open enough accounts in an hour to pass any bound.

**Cause.** Only the reserve limited how many accounts are opened, and none is ever closed.

**Fix.** A new parameter, `max_new_accounts`, limits the accounts that credits open in each currency (E20). One more is rejected with `too_many_accounts`. The plan counts the limit times the currencies.
So a validator is not ready for an amendment that raises the limit or adds a currency until it has the memory. The limit cannot be lowered, or the plan would count fewer accounts than exist.
Settings and freezes need no limit of their own: each needs an account, and the plan counts one of each for every account.

**Designs that lost.** With one limit for all currencies, a hostile issuer uses up everybody's room for nothing. With equal shares of one total, a new currency shrinks shares that are used already.
A limit in each currency's rules would waste less memory, but needs a new kind of amendment and changes what issuers sign.

**Tests.** Those named `e20_*`, in the ledger and in the plan. They replace the expected failure `the_bound_has_room_for_the_accounts_that_can_be_opened_in_an_hour`, which assumed that no limit exists.

**Cost.** The parameters grow by four bytes, so every genesis has a new hash, and the vectors and samples were made again. There is one more outcome.
Each currency adds 141 MiB to the plan at the default, used or not. Whoever gives up 500,000 reserves, or the issuer, can keep newcomers out of that currency until an amendment raises the limit. Accounts that exist go on working.

**Review.** We undid a tentative last block that opened accounts, raised the limit and added a currency, and paid one new wallet in two legs. The counts were right, and both are now tests. By reading, every account is made by `Accounts::open`, which snapshots and the audit use too.

**A second review** found nothing. A ledger that also runs rival blocks, and restarts from snapshots that were read under them, gives the same lines as one that does not: `e20_neither_rival_blocks_nor_snapshots_change_who_gets_the_last_place`.
A refused transfer has used up its id, so it cannot be paid once there is room: `e20_a_refusal_stands_when_there_is_room_again_even_after_a_snapshot`.
