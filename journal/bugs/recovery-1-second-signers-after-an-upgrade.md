# recovery-1: second signers for images from the upgrade fork the log (open)

**Found by** the author of [known-1](known-1-validators-without-signers-fork-the-log.md)'s fix, by reading. Real processes have now shown it.

**How it shows.** Members 0, 1 and 2 take step 4 of the upgrade from version 1, and pay. Within a day, 0 and 1 are restored from images of before step 4, and each gets a *new* signer, which the manual and the refusal at the start forbid. Member 2 is down, and 3 starts for the first time. Two payments then have receipts for one position.

**Cause.** The image holds the voting key and the old mark. All that 0, 1 and 3 hold and hear is the same as at a first start with member 2 down.

**What we tried.**

| attempt | outcome |
|---|---|
| A validator that carries its old mark over waits for every member, as in S11. | Built. It shuts this run out, but only because any member that is down or lies stops the upgrade for all: `s10_upgraded_members_restart_together_and_their_images_from_the_upgrade_never_vote` never became ready. One ordinary fault is far likelier than f+1 second signers, so we took it out. |
| Only a folder that comes straight from `set-up` believes an old mark. | Not built. A second signer is just such a folder. |
| The signer runs before step 3, and gets its mark while the old network proves that it has not handed over. | Not built. It would stop this run. But every network that has halted already would need `accept-loss`, and the same images still fork the log with the old program, or with a second signer beside the first. |

No program can keep a copy of a voting key from signing. Step 6 ends the risk, by replacing the keys.

**Test.** `without_signers::s10_second_signers_for_images_from_the_upgrade_give_no_second_receipt`, which is expected to fail.
