# outages-14: with the ledger ahead, a network whose validators started seconds apart did not serve

**How it showed.** In the review of [outages-1](outages-1-blocks-dated-in-the-future.md). With the ledger an hour ahead, four real validators were started at 0, 14, 26 and 29 s.
For the 25 s that it was watched, two said "behind" nearly all the time and two blamed their clocks. None restarted.

**Cause.** Each starts from the newest block, so an early one is ahead of a late one, and no clock brings them together. T5 was to restart the early ones, but only after 3 s with a commit in every second.
Blocks are rarer than that in just this state.

**Fix.** One block is enough: if it was over 4 s old when it came, and no fresh one follows within 3 s, the validator restarts. Each restart needs a new block, so a stall causes no loop.

**Test.** `t5_one_block_from_an_earlier_time_is_enough`.

**Cost.** While the ledger is ahead, a validator may restart needlessly after a stall, if an old block is the only one for 3 s.

**Not tried.** Letting a late validator jump to the time of f+1 pings. It needs no restart, but one that is catching up would then meet T5 again and again.
With only a quorum running and restarts that take over 10 s, the others can get ahead of each restarting validator in turn. That is [outages-15](outages-15-a-bare-quorum-restarts-in-turn.md).

**Review.** Four real validators, started in this way, took 2,750 transfers through kills and a pause. With the fix all were applied, and receipts resumed within 10 s of each quorum's return.
Without it 827 were not applied. All were signed while no validator would sign the ledger's time, so the client dated them by its own clock. It reported 655 as expired and 172 as unknown, and the balance matched the receipts.
