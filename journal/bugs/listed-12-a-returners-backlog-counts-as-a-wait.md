# listed-12, listed-21: a member that catches up misjudges its own lag

**Found** on hosts, [while we tried relays](../relaying-a-backlog.md#what-is-left).

**How it shows.** Once a returner is over 20 s behind, it reports a wait of 300 to 450 ms with a core idle, and grants less (listed-12). It also serves backlogs with no budget (listed-21).

**Cause.** The commits that it has missed count as its executor's loss (D22). And its old blocks get no shares, so it takes the network to be short of signers (D14).

**Fix.** The loss is gone: the lag of a member that others have outrun is no wait, however long it is ([the design](../the-past-on-spare-time.md)). Such a member also no longer takes the network to be short of signers, so its backlogs keep their budget.

**Tests.** `d2_the_backlog_of_a_member_that_was_away_is_no_wait`, and `d14_a_member_that_lags_serves_backlogs_within_its_budget`. We did not run the relays' case on hosts again.

**Cost.** A member that lags serves a returner no faster than any other does.
