# A review of the ISO 20022 gateway and of Java's grouped outbox

## Found and mended

**1. A rejected transaction was paid later.** A message's first veto chose the currency for all its vetoes. If the message then spent all of that currency, the ledger rejected the later vetoes, though the bank had other money.
After a lost outbox, `RJCT AM04` became `ACSC`. A veto now tries each currency that the bank could spend at the first veto. Test: `aLostOutboxChangesNoAnswerGivenAfterTheMessageSpentACurrency`.

**2. Under mass expiry, new orders expired before they were sent.** The outbox dated the next order, and only then proved that the last one had expired.
With 64 proofs at once, each of f+1 signatures or more, that took longer than a quote of 15 s. So a run left new expired orders for the next one. The bulk test's quotes of 55 s had kept it from meeting this.

- The order is now dated after the proof. Test: `aSlowProofOfExpiryTakesNothingOffTheNextOrdersLife`.
- Signatures on "expired" are checked in turn, one for each core, so that receipts get their share of the CPU. One that is no longer needed is not checked.

We killed a gateway at its first signature of 128, waited 18 s, and gave it the message again, on one core of a busy machine. Each cell is one trial, and the two changes were not timed apart.

| validators | before | after |
|--:|---|---|
| 16 | all paid in 26 s | all paid in 26 s |
| 31 | 39 paid in 64 s, and 103 after a second run of 43 s | all paid in 33 s |

We had guessed that no run would pay anything. But the last proofs of a run have the core to themselves, so it crept forward.
Rust and Python check signatures in native code, and were not changed. Python too dates an order before the proof.

**3. The command, Rust and Python could not read a group's file,** though the four are promised to share an outbox. They now take the line with their reference.
Test: `test_orders_that_share_a_file_are_taken_up_here_and_by_the_command`.

## The fault tests

- The bulk test has its quotes of 15 s again.
- The test of five kills has its twelve transactions again, all due. `at_once = 1` is how the gateway ran when that test was written. A second test makes the same kills with the default, and needs future dates.
- A late kill could find the gateway gone. Both tests now add a transaction whose order is a pipe, so the gateway cannot end.
- `norOnceTheOtherPaymentOfItsUetrHasExpired` reads the statements before its order's five seconds begin.

All 37 tests passed once on four cores beside twelve busy loops. A stall that outlasts an order can still fail one.

## What held, by reading

- A group's file is synced before its links, and the links before any signature. A copy without the links is right, but 128 times as large for exchanges. Java's outbox always needed hard links.
- `Debits.between` counts distinct applied transfers between two signed counts, by the statement's own rule. A rival's debit makes the count differ.
- A return takes number *n* only after all lower ones were seen applied, so a stale view costs a conflict and never breaks the cap.
- Repeats without a UETR, and messages without `CdtrAcct/Ccy`, do as the manual says. A DOCTYPE is refused, and users' text is escaped.

## Not reached

A real power cut, 100 validators, and the official schemas for the camt.053.
