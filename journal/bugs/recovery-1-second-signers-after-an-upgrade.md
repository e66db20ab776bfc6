# recovery-1: second signers for images from the upgrade forked the log

**Found by** the author of [known-1](known-1-validators-without-signers-fork-the-log.md)'s fix, by reading, and then shown on real processes.

**How it showed.** Members 0, 1 and 2 took step 4 of the upgrade from version 1, and paid. Within a day, 0 and 1 were restored from images of before step 4, and each got a *new* signer. Member 2 was down, and 3 started for the first time. Two payments then had receipts for one position.

**Cause.** A new signer believed the old program's mark, and an image brings that back. After the handover, all that 0, 1 and 3 hold and hear is the same as at a first start. So no rule that is applied then can help.

**Fix.** The old mark counts for nothing, and its code is deleted. The signer runs from step 1, and gets its mark in step 3, as a guest's does (S9). The command reads the signer's loss, and then the old validators' governance.
An honest one answers only after a quorum has confirmed its epoch (C9), so the old protocol still ran after that signer had started. A signer that is made after the handover gets no such answer, so its mark stays lost, and it needs a quorum of the others (S8).

`signer set-up` also makes no second folder if the signer at its address has the keys already.

| tried or weighed | outcome |
|---|---|
| A validator that carries its old mark over waits for every member, as in S11. | Built, and taken out. Any member that is down or lies stopped the upgrade for all. |
| Prove it by the receipt of a declaration for nothing. | Built. The real old program refuses such an entry, so there is no receipt. |
| Every upgrade ends with `accept-loss`. | The same, and operators would learn to run it lightly. |
| Step 3 writes the mark into the signer's folder, before that is moved. | An image with that folder would be believed for ever. |
| The old mark counts only until the machine reboots. | A restore of files, or of memory, needs no reboot. |

**What no program can prevent.** A quorum that runs the *old* program from images of before the handover has that program's own fork. And a signer that runs twice counts among the f, as always. Step 6 replaces the keys.

**Tests.** `without_signers::s10_second_signers_for_images_from_the_upgrade_give_no_second_receipt` had the mark. `upgrade::s9_no_member_declares_without_a_signer_and_none_gets_a_mark_after_the_handover` is new.
The stored networks have halted already, so tests give their signers the mark without that question. `scripts/compatibility/upgrade-check members` takes the whole way with the real old programs.

**Cost.** One more command and one more option. A network that has halted under the former steps needs `accept-loss`. An early network still does, since its build confirms no read.
