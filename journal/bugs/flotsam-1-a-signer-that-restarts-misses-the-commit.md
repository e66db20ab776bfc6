# flotsam-1: a signer that restarts never gets the commit

**Found by** a test of [the fix of ebb-3](../commits-that-the-signers-keep.md) from outside, on real processes.

**How it shows.** Two signers restart between their commit votes for an election's winner and that commit. Their validators call an order expired. After a loss without the third, the order is paid, although no file was lost.

**Cause.** The validator sent the commit once, and ignored the answer. A signer that could not write it said that it had.

**Fix (S15).** The validator sends it until the signer has synced it, and signs no "expired" meanwhile. A start sends the last election again, if that is among the last 48 blocks.

**Left.** Receipts do not wait for that. So a rejection can outlast its commit if every member that has it is lost or rolled back before its signer returns. Such a member casts no vote meanwhile, unless the signer is only full ([jetsam-2](jetsam-2-a-restart-forgets-the-commit-that-a-full-signer-lacks.md)).

**Tests.** `s15_a_commit_is_sent_until_the_signer_has_it_and_nothing_is_called_expired_meanwhile`, and `s15_a_start_offers_the_signer_an_election_that_it_may_have_missed`.

**Cost.** A member whose signer's disk is full answers "behind" in place of "expired". So does one whose signer is of an earlier release, and that loses its connection at each attempt, in the end once a minute.
