# disks-2: a bad sector was repaired only if its error was EIO

**How it showed.** A test of disks and recovery from outside found it. Reads of one sector failed with ENODATA. The validator stayed whole, held up a peer's turn, and could not start again.

**Cause.** Every other code counted as an error that may pass. A review repeated its step for ever, and said nothing.

**Fix.** ENODATA, EILSEQ, EBADMSG and EUCLEAN are damage too. A review whose step fails three times in a row warns, and ends "whole".

**Tests.** `w10_every_error_by_which_linux_reports_lost_bytes_is_damage`, `w15_a_review_that_cannot_go_on_ends_whole`. The codes were injected; no real device was tried.

**Cost.** None.
