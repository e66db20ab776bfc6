# remit-2: one validator decides how a feed reads (also courier-4, courier-5, and assay-1's lost notices)

**Found** by tests of the connector from outside.

**How it showed.** A bank's feed stood still while its sponsor was down, or while liars dripped the log to it. One validator with open reads let a call watch a wallet that the feed could not follow. And one wrong refusal turned a member's feed to statements, so that it lost its notices of holds.

**Cause.** Each reading began with the log, and turned to statements on the follower's first `Forbidden`. That comes too late in the first cases, and too soon in the last.

**Fix.** With a member's pass that holds, the feed reads the log and nothing else. Without one it first asks all validators at once. The one that has its token decides if it says yes. Otherwise f+1 refusals are a no. A call that watches asks the same.
A copy that has been allowed the log notes that beside its database, and then waits for its own validator, also after a restart. Otherwise an outage would cost it notices.

**Not covered.** A copy that reads the log by a token alone, and whose very first start meets that validator down, reads statements until it begins anew.

**Test.** `a_feed_begins_while_its_sponsor_is_down`, and `one_validator_with_open_reads_gives_no_right_to_watch`.

**Cost.** One call to each validator whenever such a feed begins anew.
