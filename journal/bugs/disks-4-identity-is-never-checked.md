# disks-4: no review read the file `identity`

**How it showed.** A test of disks and recovery from outside found it. Two members lost the file, vouched for their copies, and could not start after a crash.

**Cause.** Only a start read it.

**Fix.** Each review reads both copies from the device, and saves the file again from memory. If it cannot save that or a handover, history is not whole.

**Tests.** `w15_a_review_saves_the_identity_again_if_either_copy_is_lost`.

**Cost.** One small read in each review. A folder that loses the file while its validator is stopped is still refused.
