# answers-5: after a handover a validator withheld receipts from clients that waited for them

**How it showed.** Of 400 repeats in one request, 144 were still "pending" after 15 s.

**Cause.** Only the announcement of a block's signatures woke a waiter, and nothing made sure that it came: at most 256 old blocks are sought at once, and admission never asked again.

**Fix.** Each sweep looks up again, in turns, up to 1,024 transfers that have waited for a second. The client is not charged. A repeat that still has no receipt when its wait ends hears "behind".
A validator that leaves the committee says "behind" at once to all who wait.

**Tests.** `a_client_that_waits_gets_its_receipt_even_if_the_signatures_are_never_announced`, `a_validator_that_leaves_the_committee_answers_all_who_wait`.

**Cost.** One more pass over the waiters each second. An overdue waiter is kept for one more sweep, so that it gets its second look.

**Review.** `a_sweep_ends_overdue_waits_…` now expects the end one sweep later, and still exactly. It is as strict.
