# answers-2, answers-3, answers-7, answers-8, limits-8: a paused, lagging or departed validator passed an old state off as the present

**How it showed.** After a pause of 30 s a validator gave a signed balance of 0, an empty log page and `caught_up: true`. One that lagged denied a currency that had been added.
One that had left the committee said that the log ended where its own copy did. A repeat of an acked transfer could hear `deadline_passed`, `wrong_key` or `unknown_sender`.

**Cause.** "Caught up" was a guess from timers, and there were three of them. Any commit, however old, was good for 5 s. The API believed the core's last status at any age.
Some reads asked only after they had read, some forgot membership, and the currency check did not ask at all.

**Fix.** One test for every answer about the present or about absence: C9, a read index. The validator asks a quorum for their certified heights, executes that far, and only then reads.
Admission holds every refusal that rests on the ledger or the epoch until then, and looks again. No clock takes part.
The status and `/ready` cannot wait for a poll, so they stay a guess, but a better one: a commit counts from its block's date, an old one does not end a silence, and the status runs out by itself.

**Tests.** `c9_a_validator_that_has_yet_to_notice_its_lag_denies_nothing_that_was_acked`, `c9_a_validator_that_lags_does_not_deny_a_currency`,
`c5_commits_that_waited_during_a_pause_do_not_end_it`, `c5_a_validator_whose_core_hangs_stops_calling_itself_caught_up`, and the leavers in `three_of_four_founders_are_replaced_and_every_transfer_takes_effect_once`.

**Cost.** Two new kinds of message. Such an answer takes a round trip to a quorum or two, and the wait for blocks that were in flight. Without a quorum it is "behind" at once, where it used to last 5 s.
Readers can make a validator send up to 1,000 small requests a second. A validator whose clock is over 7 s fast is now behind. We did not measure this with 100 processes.

**What we rejected.** Dates alone leave a window of several seconds. Holding a refusal until a block is dated after the request closes it, but takes 2 to 4 s, and the SDKs would eject such a validator as slow.

**Review.** answers-8 got its own test, `c9_a_validator_that_catches_up_during_a_read_does_not_give_what_it_read_before`. A validator that enters an epoch having forgotten (S8) no longer starts a poll, in which it would count itself.
A repeat can still hear "busy" or "over_limit", since looking it up is work that must be limited. Neither says anything about the transfer.
