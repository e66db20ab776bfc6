# load-3: a validator that could not write its votes said `ready`

**Found** by a test of the validators under load, from outside.

**How it showed.** A file system ran out of inodes. Its validator stopped voting, logged nothing, and vouched for a peer's turn. That peer's stop halted the network.

**Cause.** The voting log's thread tried again for ever, and told nobody. Readiness knew only of refused batches and commits.

**Fix.** The core times its own voting records. If none is synced for 3 s it cannot take part (C11), whether the disk refuses or hangs. `/ready` says `disk: it cannot write its votes`, and a refusal is logged.

**Test.** `c11_a_member_that_cannot_write_its_votes_is_not_ready_and_does_not_stay`.

**Cost.** A disk whose syncs take over 3 s makes `/ready` answer 503.
