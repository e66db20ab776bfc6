# record-2: a corrected clock got honest authors banned

**Found** by a check from outside of clients' requests against the promises.

**How it showed.** A validator's clock was set back by 5 s while it had queued a transfer with the longest deadline. It said `ready`, and all that it took expired for 64 s. With all clocks corrected together, nobody got a receipt for as long.

**Cause.** Admission had judged the deadline by the clock as it was. The batch was dated by the new one, so that deadline was too far ahead, and peers banned the author (D5). Transfers that are batched again could do the same.

**Fix.** Sealing checks each deadline against the batch's own date, so it does not matter what has moved the time. A transfer that is too early is set aside until a batch may hold it, and keeps nobody waiting.
If that is over a batch lifetime away, it is dropped, which bounds what is set aside. Its client's repeat is then refused as too far ahead.

**Test.** `d5_an_author_whose_clock_is_set_back_seals_no_deadline_that_is_too_far_ahead` failed before.

**Cost.** One comparison for each transfer.
