# outages-10: while the ledger's time is ahead, a deadline by the true time cannot be met

**How it showed.** It is what is left of [outages-1](outages-1-blocks-dated-in-the-future.md). A client without an SDK must keep K7 itself, or its transfers hear `deadline_passed`. Receipts show the ledger's time.

**Why no fix is possible.** Once a block has a date, any validator signs "expired" for each earlier deadline that is not in the log, and a payer may then sign again. So no transfer with such a deadline may ever be paid.
Nothing tells the two kinds apart: "expired" can be asked for any id, and leaves no trace.

**Test.** `p6_a_deadline_by_the_true_time_is_met_after_blocks_were_dated_an_hour_ahead` is expected to fail.

**Since then.** Dates are now true once the clocks are. The rest is an assumption, and its test demands the refusal: see [three clocks](../three-clocks.md).
