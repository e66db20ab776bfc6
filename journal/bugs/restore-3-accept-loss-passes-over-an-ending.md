# restore-3: one passing read error made `accept-loss` drop archived payments

**How it showed.** A test of the operator's recovery steps from outside found it. One read of the newest ending gave EIO. The command exited with 0, without 20 of 20 payments. A later rebuild then took that ending, and lost the payments made since.

**Cause.** EIO counts as damage, and what was damaged was passed over with a line in a log that the command does not print. An older ending's votes then kept every start from looking again.

**Fix.** The command fails, and names each seal or ending that it would pass over. To give one up, the operator moves it out of the archive, so it cannot count later. A plain start takes no votes after it has passed anything over, so the next start looks again. No ending replaces a block that the folder holds.

**Tests.** `a3_no_loss_is_accepted_while_an_ending_cannot_be_read`.

**Cost.** If the newest ending is spoiled at every member, going on needs `accept-loss` even if an older one has the same votes.
