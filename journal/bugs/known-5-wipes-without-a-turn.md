# known-5: operators who wipe every copy lose the history

**How it showed.** A test from outside replaced four machines in a row, with new archives, on slow links. Each waited only until the last one paid. No validator could give any of 101 sampled payments.

**What was tried.** Holding a refilling validator's votes back stopped payments (epochs-22). Making the metric `tidewater_ready` agree with `/ready` would only take away the way to route clients to a validator that pays.
`/ready`, `/whole` and `/safe-to-stop` all answer 503 in this case already.

**No fix exists.** The operator deletes the data folder and the archive with other programs than ours, which need not even run then. Once the last copy is gone, the hashes that are left cannot give the blocks back.
A copy can be made no faster than the link carries it, so no order of work wins that race for a long history. `--stolen-or-lost` is the same: the members must be able to replace a validator without its consent, and nothing can show that it is really gone.

**What it says now.** Such history is [called lost](../dated-answers.md), in place of `refilling` for ever. The rest stands among the assumptions of the promises.

**Tests.** `w21_history_whose_last_copy_is_wiped_is_called_lost_once_every_member_has_been_asked`, and `w21_a_chunk_that_no_member_has_is_called_lost_until_a_backup_turns_up`.
