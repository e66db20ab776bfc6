# answers-11: old receipts starved when the cores were full

**How it showed.** `scripts/campaigns/independent-check` failed three times (`git show 57083689:results/promise-runs.md`) on slow reads of receipts from before a handover. In two of those runs, 35 and 8 statements took over 15 s.
In the last, the validators' threads waited for a core 26 times as long as they ran. Payments went on, and no answer was wrong. Four runs with less load beside them passed.

**Cause.** The newest committee signs old blocks again (H8). Those jobs counted as bulk work, so that no reader could hold up a payment. They ran at the lowest priority, and took turns with
the checks of every peer's batches. Nothing kept a share of the CPU for them.

**Fix.** Two threads of their own, named `renewal`, at the priority of the other checks. One signs, and one makes and checks the certificates, because a peer's request to sign 256 blocks would otherwise
stand between each two certificates. While checks are late ([campaign-5](campaign-5-lookups-after-an-outage.md)), each rests after a job until it has used no more than an eighth of the validator's cores.

**Tests.** `h8_an_old_receipt_is_signed_again_while_the_checkers_get_no_cpu` holds up the only checker of three real nodes, and reads an old receipt. `a_renewal_rests_until_it_has_had_no_more_than_its_part` has the bound.
The simulator's hosts still give these jobs to their checkers.

**Cost.** Readers and lying peers can now take up to a quarter of a busy validator's cores with such requests, ahead of the checks of batches. Certificates that a peer sends for recent blocks go the same way.

**Review.** We repeated the check on full cores, and it still fails, so the bug stays open. A whole newcomer answered "behind" for 3 of 8 old pages, where it had for all 8 before the fix.
Six statements took over 15 s, where seven had. In a second run with less load beside it, one statement did, and every page came. A page of the log waited for signatures even if no proofs were asked for.

**Second fix.** A page of the log or of a statement without proofs no longer waits for the signatures of an ended epoch's blocks, and no longer asks for them. The handover has made those blocks final.
Tests: `h8_old_entries_without_proofs_need_no_new_signatures` and, on real nodes, `h8_an_old_page_without_proofs_is_given_while_nobody_can_sign_it_again`. We have not repeated the check on full cores since.

**What is left.** A statement with proofs needs a new certificate for each block that it touches, up to 200 for a page, and each takes a signature from every member. More CPU for those would come out of payments.
A real remedy is one certificate for many blocks, which changes what a receipt is. We did not try it. `h8_an_old_statement_with_proofs_needs_no_new_certificate_for_each_block` is expected to fail. It shows that count, and not the time.

**Ended** by [a new design](../seals-and-old-receipts.md).
