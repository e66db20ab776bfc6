# remit-2: one validator decides how a feed reads (also courier-4, courier-5, and assay-1's lost notices)

**Found** by tests of the connector from outside.

**How it showed.** A bank's feed stood still while its sponsor was down, or while liars dripped the log to it. One validator with open reads let a call watch a wallet that the feed could not follow. And one wrong refusal turned a member's feed to statements, so that it lost its notices of holds.

**Cause.** Each reading began with the log, and turned to statements on the follower's first `Forbidden`. That comes too late in the first cases, and too soon in the last.

**Fix.** With a member's pass that holds, the feed reads the log and nothing else. Without one it first asks all validators at once. The one that has its token decides if it says yes. Otherwise f+1 refusals are a no. A call that watches asks the same.
A copy notes the answer beside its database. One that was allowed the log waits for its own validator from then on, since an outage would otherwise cost it notices. One that was refused does not wait.

**The first start.** A copy with a token then waits for that token's validator, and says 503, since nothing told a sponsor's token from a member's. The first version did not wait, and so lost a member's notices with status 200, which is worse.
`tidewater credential --wallet` now begins its token with `wallets-`, and a copy with such a token does not wait. `a_feed_begins_while_its_sponsor_is_down` has lost its mark.

**Still open.** A sponsor's token from an earlier release. With its validator down, that copy sees exactly what a member's does, and `a_feed_with_only_a_members_token_misses_no_hold_if_it_begins_in_an_outage` demands the opposite answer of that. So no rule can serve both. `a_feed_begins_while_its_sponsor_is_down_with_a_token_of_an_earlier_release` is marked for it.

**Test.** `a_feed_starts_again_while_its_sponsor_is_down`, `a_feed_with_only_a_members_token_misses_no_hold_if_it_begins_in_an_outage`, and `one_validator_with_open_reads_gives_no_right_to_watch`.

**Cost.** One call to each validator whenever such a feed begins anew.
