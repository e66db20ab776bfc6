# snail-2: a laggard behind a handover gave no height

A test of [long lags](../a-lag-without-a-wall.md) from outside found it.

**How it showed.** One of four members lagged, an epoch ended without it, and then another died. `balance` failed and `send` hung for as long as the laggard executed the old epoch. Plain transfers went on.

**Cause.** Both need a quorum's word on the height or the log's end. A laggard gives those without executing (C9), but they took the path of all reads, which asks for witnesses. Those count only once the executed log has reached the epoch (H11).

**Fix.** These two answers no longer ask for witnesses. Each rests on a poll that a quorum of this epoch answered after the question came, and on f+1 members' execution. Neither holds anything that this validator has executed.
H11 is unchanged for all that does. To count witnesses by the committed chain would have given receipts from a log that H10 has not judged. To let the laggard join would have stopped all payments.

**Test.** `c9_a_laggard_behind_a_handover_gives_the_height_and_the_logs_end_but_none_of_its_log`. In the case that showed it, `balance` and `send` now each take under a second, at a lag of 27 s.

**Cost.** A validator without witnesses polls before it reads a page of the log. If it hears commits but no quorum answers, its "behind" comes up to 2 s later.
