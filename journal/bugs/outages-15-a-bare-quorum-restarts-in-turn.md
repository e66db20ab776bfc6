# outages-15: with the ledger ahead, a bare quorum recovered late, or restarted in turn without end

**How it showed.** In the review of [outages-14](outages-14-staggered-start-while-ahead.md). Three real validators of four ran with the ledger an hour ahead. One was stopped, and started again.
Each cell is one run, on a busy machine. The first runs were of processes under load. The later ones were of nodes in one process, with one client.

| down for | a restart by T5 takes | before | after the fix |
|--:|--:|---|---|
| 25 s | under 1 s | The first receipt came about 9 s after the start. | 3.1 s, and nobody restarted. |
| 60 s | under 1 s | It came after about 12 s, which breaks P6. | 3.2 s, and nobody restarted. |
| 13 s | 12 s | Each validator restarted twice in 100 s, and the cycle had not ended. Receipts came for a few seconds in every 45. | 3.1 s, and nobody restarted. |
| 25 s, and its note is removed | 12 s | | 30 s. The two others restarted once, and no gap followed. |

**Cause.** A validator started from its newest block, while the others' time had run on. T5 restarted the early ones, and then it was they who had lost time.

**Fix (T7).** While the ledger is ahead, a validator notes when its newest block came, in the name of an empty file. A start adds half of the time since then, as a running validator would have.
So a restart costs no time, however long it takes, and one by T5 leads to the time of whoever dated the late block. Only time that both of the machine's clocks have counted is added.
No start is thus later than if the process had kept running, and no peer has a say.

A validator can now start well beyond its newest block, and must not take catching up for a reason to restart. So T5 spares it while the blocks' dates outrun any clock, or f+1 pings are ahead of it.
Liars cannot make either true for the latest honest validator.

**Tests.** `t5_a_bare_quorum_comes_to_one_time_however_long_a_restart_takes`, whose model now carries the note over a restart, and demands exactly two restarts for up to 400 s each.
The `t7` tests of the `Timekeeper` and of the node, and `t5_a_validator_that_is_catching_up_does_not_restart_again_and_again`.

**Cost.** A thread, and a new file while the ledger is ahead. An outage of all validators no longer shortens the lead by more than running would have. A validator that catches up slowly may restart once.

**Rejected.** Taking the time of f+1 pings. Liars could then hand the time of one early validator on to the next, each just before it restarts, and keep up the cycle themselves.
To spare from T5 whoever has a quorum's pings near its time would let liars keep two groups apart for good.

**What is left** is the last row. A wipe loses the note, and after a reboot only the system clock could say how long it took. That clock is just the one that has been wrong, and block time cannot go back.
Expected to fail: `t7_nor_for_one_that_comes_back_without_its_note`.

**Review.** It found [outages-17](outages-17-a-note-from-another-machine.md), which changed both when time is added and how many pings spare a validator.
The model of the bare quorum has the same outage as before, and asks for more. By reading: a note moves no block's date back, and "expired" is still signed by block time alone.

**Since then.** No validator restarts itself, and the note is gone: see [three clocks](../three-clocks.md).
