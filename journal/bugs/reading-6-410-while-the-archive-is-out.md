# reading-6: `balance?until=` answered 410 while the archive was out

**Found by** a test of readers from outside, as a lead.

**How it showed.** A time that had been answered got `height_too_old`, which tells a client not to ask again.

**Cause.** The signposts say whether clocks were set back across that time. "They were" and "the signposts have not been read" were one answer.

**Fix.** The second is `behind`.

**Tests.** `a4_a_period_closes_only_where_no_later_block_can_be_dated_in_it` and `a4_lists_that_were_written_without_the_storage_secret_are_not_believed`. Both had pinned the wrong error, and still demand that no height is given.

**Cost.** A client repeats the call for about a second before it reads the longer statement instead.
