# rescue-1: blocks that are held in full go with their incomplete commit (open)

**Found by** an attempt from outside to break the fixes of recoveries.

**How it shows.** The only member that kept its folder was catching up. It had executed 126 blocks, but its next proof after block 31 was for block 152. `--drop-incomplete` undid 29,100 of its 36,000 payments, and said nothing.

**Cause.** Catch-up joins commits under their last proof. Ordering can go on only from a block that has a proof of its own.

**So far.** The command refuses, names those blocks, and says to copy the folder. It undoes them only with `--even-held`. That saves no payment.

**Not tried, for lack of time.** The members could certify the last complete block anew, as L9 does for one without a QC. They would first have to agree on that block, and pass on the proof that is dropped.
Catch-up could also send a proof for every few blocks. That would only bound the loss, and costs a signature check for each.

**Test.** `s11_no_payment_that_a_member_holds_in_full_goes_with_an_incomplete_commit`, which is expected to fail.
