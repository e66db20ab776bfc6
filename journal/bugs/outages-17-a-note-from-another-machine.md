# outages-17: a start on another machine could jump months ahead, and liars could spread out the restarts

**How it showed.** In the review of [outages-15](outages-15-a-bare-quorum-restarts-in-turn.md), and then in tests of the `Timekeeper`.

- A validator's clock was a year behind for a moment, and it saved a note (T7). Ten minutes later its folder was started on another machine, whose clock was right.
  Its time was ahead by nearly half of that machine's uptime, up to half a year, and nobody had to confirm that (T4). A quorum that moved so would have dated its blocks then.
- With the ledger ahead and many validators each at a time of its own, f liars could ping a late time. Only the latest honest validator then restarted (T5), then the next, and so on.

**Cause.** A start added the lesser of what the two clocks had counted, but both counts can be false at once: the note stays after the clock is set, and uptimes differ. And f+1 pings, of which one is honest, spared a validator.

**Fix.** Time is added only if both counts agree within 2 s. Pings spare a validator only if they make a quorum with it. Liars can then cause two waves of restarts, and cannot restart one that all honest peers lead.

**Tests.** `t7_a_folder_that_moves_to_a_machine_with_a_right_clock_starts_at_the_true_time`, `t5_liars_cannot_make_the_early_validators_restart_one_by_one`.
Two rows of `t7_a_start_counts_only_the_time_that_both_clocks_have_seen_pass` asked for the lesser of two counts that were a year apart. They now ask that nothing is added.

**Cost.** A step of the clock since the newest block, or a move, now counts like a reboot: with the ledger ahead, a bare quorum may have to restart once.
Two machines would still pass for one if their clocks, less their uptimes, were the same within 2 s. The newer one's clock would have to be wrong in just the way that the older one's was.

**Review.** That last case is real, and is mended as [outages-18](outages-18-two-clocks-wrong-alike.md). The two changed rows are as strict: each still asks for one exact time, and an earlier one, while the test guards against a later.
What they no longer promise is the cost above, which the README's outages-15 names. No row pinned the 2 s from above, so we added two that differ by 3 s. The changed `start-trusts-one-clock` is a smaller fault than the old, and is caught.
