# rescue-5: a backup from before `--drop-incomplete` halted every member

**Found by** an attempt from outside to break the fixes of recoveries.

**How it showed.** In version 5, one member was restored to such a backup. It showed the dropped certificates, and all waited for their blocks again.

**Cause.** They verify until the epoch ends, and a mark catches only a folder that has too little.

**Fix.** The command leaves a random number in the folder and with the signer. In that epoch, a folder that has votes and lacks the number does not start. The error says to empty it, and to move a restored archive away.

**Tests.** The ends of `s11_the_members_can_give_up_certificates_whose_blocks_nobody_has`, and of its twin for batches.

**Cost.** Such a backup is of no use until the next epoch.
