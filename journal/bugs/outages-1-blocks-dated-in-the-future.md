# outages-1, limits-1: once blocks were dated in the future, payments stopped for twice the error

**How it showed.** It was left over from [ports-3](ports-3-clock-steps.md). A network that started with clocks an hour ahead gave no receipt for two hours after they were corrected.

**Cause.** Blocks did go on, at half speed. But each validator took its lead over the system clock for a fault, and answered "behind". And a deadline by the true time had passed in the ledger's.

**Fix.** Block time still never goes back, and ids and batches are still dropped by it. So nothing can be paid twice, and the bound on ids holds, since the rate caps and the deadlines go by the same time.

- A validator serves if a quorum's pings show about its own time (T6). Blocks cannot show that, since to a validator that is catching up, each looks new.
- Clocks no longer keep the validators together then, so two rules do. One that trails the newest block runs faster (T1). One that is over 4 s ahead of the blocks that are coming restarts (T5).
- The three SDKs, the command and the gateway count deadlines from the ledger's time if that is ahead (K7). A status or a refusal is only a hint. The time comes from a balance that f+1 have signed.
  An outbox still signs again only after "expired".

**Tests.** `p6_receipts_resume_after_blocks_were_dated_an_hour_ahead`, `t6_all_serve_and_pay_nothing_twice_while_the_ledger_is_a_year_ahead`, the `Timekeeper`'s tests of T1, T5 and T6,
`k7_it_takes_f_plus_one_signatures_to_move_a_deadline`, the `k7` tests in Python, and `LedgerClockTest` in Java. `scripts/planted-bugs` removes each of T1 to T6.

**Cost.** A liar's hint makes a client read one balance, at most every 2 s, and a new order waits for that. A transfer that was signed before the client noticed the lead expires.
While the ledger is ahead, timeouts take twice as long, the rate caps are halved, and the limit of 20 s on a balance's age is wider by the lead. Only C9 then keeps a balance recent.
A validator that is between 1 and 4 s ahead of the blocks stays so until it leads or restarts, and counts as one with a wrong clock.

**What is left.** [outages-10](outages-10-deadlines-by-the-true-time.md) and [outages-11](outages-11-outage-of-over-a-day.md).

**Review.** With the ledger ahead, a liar's dates, a change of members, a staggered start, an outage and an order from another client each broke something: [outages-12](outages-12-liar-keeps-up-a-lead.md),
[outages-13](outages-13-no-newcomer-while-ahead.md), [outages-14](outages-14-staggered-start-while-ahead.md), [clients-40](clients-40-estimate-runs-on-in-an-outage.md) and [clients-41](clients-41-outbox-adds-the-lead-twice.md).
The command and the gateway paid each reference once with the ledger an hour ahead, and under load with kills and a pause the balance matched the receipts.
