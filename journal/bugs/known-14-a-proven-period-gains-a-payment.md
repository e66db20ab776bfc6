# known-14: a proven period gains a payment

**Found** when [the three clocks](../three-clocks.md) were designed, and shown on real processes by a test of the known entries.

**How it showed.** A period had ended, and its statement was proven. Three of four clocks went back by 30 s, and a payment was dated in it. `verify` called both that proof and a new one "Proven complete", with closing balances 100.00 apart.
Worse, the next period's statement did not have the payment either. Whoever kept one statement after another never saw it.

**Cause.** A proof covers the log up to one block, but it was shown as if it covered the period for good.

**Why a period cannot be closed for good.** Take two runs. In one, all clocks are right and then fall 30 s behind. In the other, all are 30 s ahead from the start, and are then corrected.
Every validator reads the same times in both, so the logs are the same, and so is every statement that is made from them afterwards.
In the second run the next payment must have its true date, and be on that date's statement (Q121). So it is there in the first run too, where that period has been proven already.
No wait before closing helps, since the error can be larger than any wait.

| tried or weighed | result |
|---|---|
| Choose a period's lines by the ledger's time, which never goes back. We built this in the Rust SDK. | The two proofs agreed on real processes. But `t2_receipts_balances_and_statements_have_the_true_date_once_the_clocks_are_right` failed: after clocks that were 20 h ahead, statements lack truly dated payments for 40 h. That is outages-10 again. |
| Close a period at the first block that is dated after it. | One block that is 20 h ahead closes all periods of the next 20 h, with the same effect. |
| Either, but only for small steps back. | The contradiction stays for larger ones, and after small corrections statements lack payments of their own dates. |

**What is mended.** Every statement, balance and supply names the block up to which it is proven, so two proofs no longer contradict each other.
A statement lists as `back_dated` what has a timestamp in its period and a date before it. Timestamps only rise, so that list is final once the period is proven, and statements that follow each other show every payment.
The CSV and the camt.053 have no place for such a list, and say that there is one. A day that has gained entries gets a new `Id`.

**What no statement claims any more.** A line whose timestamp is at or after the period's end is marked `booked_late`. The others are final: the proof reaches a block that is dated at the period's last moment or later,
no date is after its timestamp, and timestamps only rise. So every later block has a timestamp from the end on, and can add only marked lines. That a period can gain such lines is now an assumption in `docs/promises.md`.
The mark is computed from the receipt and the period, so saved proofs show it too. The CSV has the column only when a line is marked, so that importers see the usual eight while clocks are right.

**Tests.** `t2_statements_that_follow_each_other_show_a_payment_that_was_dated_back`, and the vectors of dates in Python and Java. `t2_a_period_that_was_proven_gains_only_lines_that_are_marked_as_booked_late` has replaced the test that demanded the impossible, with the same run.

**Cost.** Three more fields in JSON. While the ledger's time is ahead, most new lines are marked, and `back_dated` repeats payments that the statement before has too.
