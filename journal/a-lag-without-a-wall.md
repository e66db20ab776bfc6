# A lag without a wall

**The problem.** With a third down, every quorum needs each survivor's disk and votes, but receipts need only f+1 executors. So [a needed member](a-needed-member.md) may now put its execution off for minutes.
Flow control had kept that lag under 20 s, and much had come to rest on that. We looked for all that grows with the lag, or is bounded by it.

| wall | reached at, with 100 validators at 150,000 a second | what happened there |
|---|---|---|
| a join (E14) | 60 s, or 4 s of standstill | The member restarted, and everybody stopped. |
| blocks in memory (C2) | about a minute | It stopped voting, and everybody stopped. |
| a record and a want for each unexecuted batch | bounded only by C2 | Without C2, 30 MB a minute. |
| the shares of 64 cuts (Z2) | 213 s | No seal at all, however long it ran. So nobody could trim a write log. |
| a start | a minute of unexecuted log | It read every block, and each batch's header, before it voted. It also listed every batch in memory. |
| a change of keys (G11) | any lag | It needs no quorum's declarations. So the epoch ended, and nothing was paid until the laggard got there. |
| reads of the present (C9) | any lag, once the load had ended | A laggard went by peers' signatures on results, and empty blocks have none ([brink-4](bugs/brink-4-the-end-of-the-log-needs-a-quorum.md)). |
| the archive (A1) | nine minutes | Every member would copy all that is unsealed, 15 GB, and again every nine minutes. |
| the disk | its size | Batches are refused, at the laggard or at any peer. |

## What we built, and each part's own gain

The simulator's `with_slow_executor` lets one of seven execute two blocks a second while two are down, on ideal hosts. Each row takes one part out of the whole, in one run of [the tests](../lab/simulator/tests/long_lags.rs).
Bounds and the lead for a join are shrunk there, so the runs show what happens at a wall, and not when.

| part | with it | without it |
|---|---|---|
| Blocks beyond a bound wait on the disk, and are read back | a lag of 327 s, and no gap over 1.6 s | 12 joins, and gaps of 9.4 s |
| A needed member does not join | the same run | 19 joins, and gaps of 3.0 s |
| Older cuts' shares are thinned out, not dropped | a seal at least every 15 s | none for 225 s |
| Declarations wait for a needed laggard | a change of keys costs 1.3 s | 6.2 s, even with the next part |
| Once the epoch is over all the same, the laggard joins | 8.6 s, from a lag of 46 s | 19 s, which breaks P6 |
| The grant shrinks with the free space | the load falls to a third or less, and no write is refused | the peer's disk fills |
| A start loads the oldest and the newest blocks only | 3.1 s | 3.1 s: a simulated read costs nothing. We count 375,000 reads saved after five minutes among 100, and did not time them |
| A laggard asks how far its peers have come | 449 polls answered in 480 s | brink-4 |

On hosts with cores, seven validators carried 150,000 a second for 400 s at a p99 of 1.12 s, while the lag grew to 303 s.

With real processes, on a shared machine, four validators took 1,000 a second for 450 s, with one down. A patch made another's executor sleep for 500 ms a block, for six minutes, and cut its memory for blocks to a 64th.
It was killed after 200 s, and started on its long log. Keys were changed after it had caught up. All 450,153 were acked, at a p99 of 327 ms. The longest gap was 1.9 s, at the kill, and it never joined.

## Options that lost, on paper

| option | why not |
|---|---|
| Throttle before C2 | That is the 20 s bound again, three times as far. |
| Keep the newest blocks in memory too, and close the gap from there | Their batches' records have gone by then, so the disk must be asked anyway. Their fetches would also come before those that execution waits for. |
| Seals by f+1 | Joiners, clients and archives would have to believe another format. |
| A longer window of shares | It only moves the wall, and liars can fill it. |
| A change of keys waits for a quorum's fresh declarations | It is the clean rule, and would also stop a liar from causing the join. But it changes execution, and a change of keys may be what brings a quorum back. |
| Peers sign empty blocks for a laggard | Signatures are dear, and it still would not hear that a change is pending. |
| A new question among the messages | A release would count it as malformed, and its operator would get an alert during an upgrade. A request for no block's results is one that releases read, and answer with nothing. |

## Wrong guesses

- We first scaled "lags" and how long it is believed by the block interval. After an outage the dates of two blocks are far apart, so for a moment everybody lagged. With blocks every 2 s, that held all declarations back for 37 s, and a wide seed found it. It is now 3 s at any interval.
- We first bounded the write log at 64 GiB. The archive's nine minutes come much sooner, and a bound in time covers the log's index too. So a laggard must gain from a lag of eight minutes on. It never stops voting.
- A review of the write log reports a lost batch as history. Its record then counted as executed, and would have been dropped just before its block needed it. We found that by reading.
- We could not make the simulator's liars withhold a handover, since each completes it with its own share, and then greets the others. The test uses a crash.

## What is left

- A laggard that has not caught up 20 s after a change was declared costs a join ([snail-3](bugs/snail-3-a-change-of-keys-waits-without-a-bound.md)). So does a member that fails just then, or a liar that changes its own keys. With a large state that can pass P6's 10 s.
- A pending amendment, or a member that refills, makes a laggard catch up at once, at the cost of most of the load. That can last for days, and lag is then a wait as before.
- The grant has a floor, so under a light load a very slow laggard never gains. What needs its own declaration then waits (laggard-3).
- A stop during a long lag copies all unsealed blocks to the archive, at every member. So does the start after a crash.
- The write log's index, and the blocks of such a copy, are not in the bound on memory. After eight minutes among 100 we estimate 100 MB and 400 MB.
