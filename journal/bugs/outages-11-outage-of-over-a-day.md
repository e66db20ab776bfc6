# outages-11: after an outage of over a day, the network waits for its operators

**How it showed.** It is the price of T4, and was first listed under limits-1. The network waits until f+1 operators confirm the date, or for a quarter of the outage.

**Cause.** A start two days after the newest block looks just like a start with clocks that are two days ahead.

**Why T4 stayed at first.** Since [outages-1](outages-1-blocks-dated-in-the-future.md) was mended, a false date no longer stops the SDKs. So we weighed two ways to drop the wait, and built neither.

- *Believe the clocks.* A time server that is ten years ahead at one start would then misdate twenty years of receipts and statements, and shut out clients without an SDK for as long. Nothing could undo that. A wait can be ended.
- *Serve from the newest block's time.* Receipts would be dated days in the past, and a transfer could be paid days after its deadline. Clients would have to accept balances of any age, and clients without an SDK would hear `deadline_too_far`.

**An attempt.** We then built the first: follow any jump that a quorum has shown for 4 s. The marked test passed. But that test makes its outage by setting the clock two days ahead, so the same run *is* a wrong time server,
and its blocks were dated two days in the future. No rule can pass the one and refuse the other, so we took it out. A larger limit would only move the line.
A monotonic clock can tell them apart, and is used while the process lives. A power cut resets it, on the signer's machine too.
The archive's dates and the signer's clock come from time servers too, and only an operator knows which of those are independent. One who has such a source can let a script pass `--confirm-date`.

**Fix.** We moved the line after all: a start believes 30 days, and a running validator still one. [The decision](../own-clock.md) says why there, and what a wrong time server then costs. After a longer outage, operators confirm the date.

**Test.** `p6_receipts_resume_unattended_after_an_outage_of_two_days`.
