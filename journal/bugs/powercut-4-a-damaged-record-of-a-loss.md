# powercut-4: a damaged `accepted-loss` stopped every start

**Found by** a test of damaged files from outside.

**How it showed.** Long after a recovery, one byte of that file rotted. The member was whole, took a turn, and did not start again.

**Cause.** The start failed on the file before it asked the signer.

**Fix.** The signer's copy replaces a damaged file (H12).

**Test.** `h11_a_member_whose_record_of_the_loss_is_damaged_starts_and_still_leaves_the_other_out`.

**Cost.** None.
