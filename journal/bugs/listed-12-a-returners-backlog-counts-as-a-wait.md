# listed-12, listed-21: a member that catches up misjudges its own lag

**Found** on hosts, [while we tried relays](../relaying-a-backlog.md#what-is-left).

**How it shows.** Once a returner is over 20 s behind, it reports a wait of 300 to 450 ms with a core idle, and grants less (listed-12). It also serves backlogs with no budget (listed-21).

**Cause.** The commits that it has missed count as its executor's loss (D22). And its old blocks get no shares, so it takes the network to be short of signers (D14).

**Open.** Leave the backlog out of the loss. 41eede28 had two lines for the budget, which went with the relays.

**Test.** `d2_the_backlog_of_a_member_that_was_away_is_no_wait`, marked. The budget has no test of its own.
