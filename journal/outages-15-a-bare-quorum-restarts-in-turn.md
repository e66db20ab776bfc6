# outages-15: with the ledger ahead, a bare quorum recovers late, or restarts in turn without end

It is open.

**How it showed.** In the review of [outages-14](outages-14-staggered-start-while-ahead.md). Three real validators of four ran with the ledger an hour ahead. One was killed under load, and started again. Each row is one run, on a busy machine.

| down for | a start takes | what followed |
|--:|--:|---|
| 25 s | under 1 s | The first receipt came about 9 s after the start. All 425 transfers were applied. |
| 60 s | under 1 s | It came after about 12 s, which breaks P6. 422 of 475 were applied, and the SDK called the others unknown. The balance matched. |
| 13 s | 12 s | Each validator restarted twice in 100 s, and the cycle had not ended. Receipts came for a few seconds in every 45. |

**Cause.** A validator starts from its newest block, while the others' time has run on. Only T5 brings them together, by restarting the early ones. That needs a block first, and timeouts run at half speed.
If the restart takes over about 10 s and no block can be made without them, they come back over 4 s behind the one that waited, which then restarts.
It should end once enough validators run to make blocks during a restart, or the clocks reach the ledger. Before outages-14's fix, validators whose times were apart did not serve either, so that fix stays.

**Test.** `t5_a_bare_quorum_comes_to_one_time_however_long_a_restart_takes` shows the cycle, and is expected to fail.

**Not tried.** A late validator could take the time of f+1 pings. T5 must then spare one that is catching up, and the step needs a bound, since block time cannot go back.
