# loss-6: a changed digit in the record of a loss let undone blocks in

**Found** by reading, and then shown on a real node.

**How it showed.** The signer's record was damaged, so a start went by the archive's. One digit of the rank that the acceptance had kept was wrong there. A backup with undone blocks then started.

**Cause.** The archive's checksum covered the handover and the names, but not the three fields that were added later. The data folder's copy had none, and is what refills an archive.

**Fix.** Both files are now `{"record", "checksum"}`, with a hash of the whole record. We did not just widen the old checksum: it is keyed, and tells this member's copy from another's.
A damaged copy would then have passed for another member's, whose fields H12 also reads.

**Format.** A file of 5a038357 is the bare record, and is still read. A start rewrites the archive's copy while its epoch lasts. The folder's stays bare, and gives way to the signer's if they differ.
The former release takes a new file for a damaged one, and goes by the signer.

**Tests.** `h12_a_changed_digit_in_the_archives_record_lets_no_undone_block_in`, `h12_no_flipped_bit_gives_another_record` and `records_without_a_checksum_are_still_read`.
