# powercut-4: a damaged `accepted-loss` stopped every start

**Found by** a test of damaged files from outside.

**How it showed.** Long after a recovery, one byte of that file rotted. The member was whole, took a turn, and did not start again.

**Cause.** The start failed on the file before it asked the signer.

**Fix.** A damaged file counts as absent, as in a restored folder, so the signer's copy replaces it (H12).

**Test.** `h11_a_member_whose_record_of_the_loss_is_damaged_starts_and_still_leaves_the_other_out`.

**Cost.** None. Until the epoch of a `--drop-incomplete` ends, such a folder cannot be told from a backup, and must be emptied.
