# seeds-3: an archive was whole again once its first spoiled file was replaced

**Found** by the simulator's drill, once it [judged a plain "whole" again](../review-of-the-weakened-checks.md): coded seeds 22000002 and 22000026 of five, and 22000011 of seven.

**How it showed.** All archived state was spoiled. The member noticed, and 0.2 s later called itself whole again. A rebuild gave height 0. An operator who waits for `/whole` after an alert would have wiped too soon.

**Cause.** The sweep notes only the first bad file. The archiver read and replaced that one, and took the lack back. A review followed every other trouble, but not a lack in the archive.

**Fix.** When a sound archive is found to lack anything, history is not whole until a new review has ended.

**Test.** `a6_an_archive_with_one_spoiled_file_is_not_whole_until_the_others_are_read` failed before.

**Cost.** One more review after such a find. It reads 256 MiB of the base, and another follows if that finds more. Damage beyond a clean 256 MiB is [known-4](known-4-rot-is-unknown-until-it-is-read.md).
