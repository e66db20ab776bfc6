# clients-60: while one member had yet to move, liars could stop confirmed reads

**How it showed.** In the review of [clients-50](clients-50-height-from-a-former-url.md). One member of four has published a URL and has not moved. A liar gives a height that is too high. Every confirmed read failed, although two honest members were at their published URLs.

**Cause.** The member at its former URL counted as an answer at once, so nobody was asked in its place. The (f+1)th lowest of less than a quorum of heights can be a liar's.

**Fix.** In all three SDKs such a member counts as silent for 1 s. After half of that, the read asks others.

**Tests.** `k4_a_member_that_has_yet_to_move_does_not_let_a_liar_stop_confirmed_reads`. The tests in Python and Java checked only the wait, and were replaced together with it.

**Cost.** A confirmed read that asks such a member takes 0.5 to 1 s longer. Liars can still fail it if fewer than f+1 honest members give a height in that second.

**Review.** Without the wait, the Python and Java tests both fail, and with it they pass. They do not show that a liar is outvoted. Only the Rust test does.

**Review.** The Rust test passes if one of ten reads succeeds, but it can fail: with the wait removed, all ten took the liar's height. It would not notice a fault that spoils only some reads.

**Since then,** [clients-61](clients-61-most-members-have-yet-to-move.md) has replaced the wait. Such a member now signs its height, or counts as down.
