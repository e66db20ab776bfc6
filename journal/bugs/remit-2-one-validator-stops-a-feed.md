# remit-2: one validator decides how a feed reads (also courier-4, courier-5, and assay-1's lost notices)

**Found** by tests of the connector from outside.

**How it showed.** A bank's feed stood still while its sponsor was down, or while liars dripped the log to it. One validator with open reads let a call watch a wallet that the feed could not follow. And one wrong refusal turned a member's feed to statements, so that it lost its notices of holds.

**Cause.** Each reading began with the log, and turned to statements on the follower's first `Forbidden`. That comes too late in the first cases, and too soon in the last.

**Fix.** With a member's pass that holds, the feed reads the log and nothing else. Without one it first asks all validators at once. The one that has its token decides if it says yes. Otherwise f+1 refusals are a no. A call that watches asks the same.
A copy notes the answer beside its database. One that was allowed the log waits for its own validator from then on, since an outage would otherwise cost it notices. One that was refused does not wait.

**Still open.** At its very first start, a copy with a token waits for that token's validator, and says 503. Nothing else tells a sponsor's token from a member's. The first version did not wait, and so lost a member's notices with status 200, which is worse. `a_feed_begins_while_its_sponsor_is_down` is marked for it.

**Test.** `a_feed_starts_again_while_its_sponsor_is_down`, `a_feed_with_only_a_members_token_misses_no_hold_if_it_begins_in_an_outage`, and `one_validator_with_open_reads_gives_no_right_to_watch`.

**Cost.** One call to each validator whenever such a feed begins anew.
