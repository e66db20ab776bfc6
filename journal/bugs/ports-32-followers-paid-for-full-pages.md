# ports-32: a follower at the end of the log had to save up for a full page

**How it showed.** In review of [ports-30](ports-29-attacks-from-all-sides.md#ports-30-small-reads-can-starve-large-pages). A stream paid 65 reads in advance even for one new record, and the refund went back to all strangers.
Beside 200 addresses that keep making small reads, 65 take 9 s to pay on the unit test's clock, and a stream ends as "behind" after 5 s without a page. One read is paid at the first try, even beside 400.

**Fix.** A stream asks for no more records than the log has.

**Test.** `followers_at_the_end_of_the_log_do_not_pay_for_full_pages`, which failed before.

**Cost.** None. A stranger's stream that is far behind still pays for full pages, and is slowed or ended as before.

**Review.** By reading, we found nothing: a page is still capped, and is never asked for with a limit of 0. In the older tests the stand-in's log is a million records ahead, so their streams ask and pay for full pages as before.
