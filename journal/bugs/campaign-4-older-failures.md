# campaign-4: older failures on small machines

Open. [The register](register.md) has the commands. The first table is older than [our last runs](#tried-again-at-c98d9fb).

| failure | last seen | how it is marked |
|---|---|---|
| Sixteen processes on two vCPUs kept 80% of their capacity under overload, where we ask for 90%. Over 1% of the transfers got no answer. At bfe73e5 it was 23%, and 55% got none. | 25dc094, bfe73e5 | `overload` in `scripts/campaigns/fault-campaign`, if the validators had two vCPUs |
| 300 validators with a quarter of a core each gave no receipt for 49 s after a leader died. | 39da417 | `starved-dead-leader-300`, in the simulator. The cause that we found is mended. |
| Six runs with 100 processes collapsed, probably because the machine had become slow. | 489cae7 | At 25dc094 four held, and the other two are part of [campaign-1](campaign-1-a-hundred-starved-processes.md). |
| With 100 validators, `third-returns` had a p99 of 1.97, 2.05 and 2.01 s in three seeds, where we ask for 2 s. | before eaedd3b | As campaign-22. |

**Cause.** For the overload, the easy load already fills both vCPUs, so nothing is left to work off a backlog. [limits-16 and limits-17](limits-16-overload.md) are its smallest cases.

Liars on tight uplinks are [batches-6](batches-6-feigned-backlog.md). The misses of `leaders-stretch-patience` are a matter of elections, and are not covered here.

## Tried again, at c98d9fb

`third-returns` is now [campaign-22](campaign-22-a-third-returns-among-a-hundred.md).

The 300 validators ran in the simulator, on slow hosts, and not as processes. The intervals were 2,000 and 1,000 ms as before, and the leader died after 10 s.
A simulated host also runs its tunnel, its kernel and a client, so a validator got 0.25 to 0.32 of it. These are all our runs, each of seed 0:

| each host | a second | with [ordering-23](ordering-23-slow-leaders-deposed-in-turn.md) mended | longest gap, s | p50 / p99, s | verdict |
|---|--:|---|--:|--:|---|
| one core | 5,000 | no | 3.9 | 8.4 / 16.6 | held |
| one core | 5,000 | yes | 3.9 | 2.6 / 6.6 | held |
| half a core | 300 | no | 6.9 | 16 / 54 | broke P6: single transfers waited over 25 s, and 12 of 3,774 got no receipt |
| half a core | 5,000 | no | 6.9 | 25 / 43 | broke P6: single transfers waited over 25 s. All were acked |
| half a core | 5,000 | yes | 7.2 | 21 / 44 | the same |

So the halt of 49 s did not come back. But hosts of half a core fall behind even before the leader dies, at the longest batch interval that genesis allows.
The last row is `starved-dead-leader-300` in `scripts/campaigns/simulator-campaign run FOLDER --long`, and is expected to fail.

**The 23% may be the machine's.** In that run the easy load already took 3 s and more before the overload began, while other work ran beside it. We made the same burst once at c98d9fbf, with the validators ahead of all other work on their two vCPUs.
It acked about 7,000 a second during the overload, and left 30% unanswered. [The cause of that, and a rule against it](limits-16-overload.md#the-collapse-on-real-processes-mended-in-part), are with limits-16.
A stricter trial of that rule answered every transfer, at the same rate. With the rule as it was kept, one run at 2545af0 (`git show 57083689:results/faults/failures/overload-on-two-vcpus-2545af0.json`) kept 95% of its capacity, and was back to normal after 8 s.
It missed one limit: 2.7% got no answer. The run's mark now excuses only that miss. A second reader found that stricter than before.

## A hundred validators on eight vCPUs

`overload` was made with 100 validators for the first time at 2545af0. It gives them a quarter of the machine, so each had 0.08 of a core. The run without faults uses 0.21 for half the rate of its first step.
That step broke P6 (`git show 57083689:results/faults/failures/overload-100-validators-2545af0.txt`), at 16,000 a second: 15.1 s without a receipt. Of 240,406 transfers, 14,346 were acked, 98,543 refused, and the rest got no answer.
Certifying a batch took 10.6 s, and the deadline was 8 s. So the rule of limits-16 refuses, but not enough: a validator that has yet to see a quorum sign late has no reason to, and may by then have taken more than it can finish. That is by reading.

We tried no further fix, and the run is marked. The campaign called it "DID NOT RUN", which hid the broken promise. It now keeps the run's output, and names the promise.

## Review of the simulator's marks

A seed reports only its first finding. A fork, lost data, a wrong answer and a gap of over 10 s are all judged before any single wait or figure, so none of the five marks in `scripts/campaigns/simulator-campaign` could hide those.
But this mark and that of limits-21 excused any wait at all, and any number of transfers without a receipt. The lab also says nothing of a fault that never took effect, once a seed has failed.
A mark can now set limits on other figures, excuses only P6, and demands that each fault took effect. The script's examples test that.
This one allows a p99 of under 55 s, and under 1% without a receipt. At 9a790e52 seed 0 had 43 s, all was acked, and the longest gap was 7.2 s.
A second reader compared all five with the order in which the simulator judges, and with the old marks. None is looser. The limit on how many seeds a rare bug may fail is applied by `merge`, since a piece has too few. The long parts were not run again.

## One more attempt on two vCPUs

A transfer gets no answer if it is accepted and then expires. So we had the SDK keep back what has less than twice the usual latency left, in place of 1.25 times (F6). That did not help, and we dropped it.
We made the burst of the run at 2545af0, without measuring capacity first, with three builds in turn. Other work ran on the machine.

    tidewater-lab bench --validators 16 --wallets 100000 --wan networks/kelpline-wan.toml --validator-cpus 24,25 \
        --rate 5000 --seconds 35 --deadline-s 8 --burst 8:10:4.7064

| code | acked, thousands of 361 | no answer, % |
|---|---|---|
| 9a790e5 | 242; 251; 254 | 0.25; 0.00; **1.03** |
| a3bf0e7 with [F14](campaign-29-a-loss-found-too-late.md) | 256; 261; 261 | 0.16; 0.60; 0.37 |
| that, and twice the usual latency | 247; 215; 275 | 0.90; **1.80**; 0.02 |

Every promise held in all nine. They are not the campaign's run, whose burst follows the capacity that it measures, so its mark stays. We tried nothing for a hundred validators on eight vCPUs.

**Later runs.** With 16 validators on two vCPUs, the overload's goodput (`git show 57083689:results/faults/16-validators-cbbf6b0.md`) was 80 to 113% of capacity before the fixes of campaign-29 and limits-53, and 55 to 97% with both, in three runs each. We do not know whether they are the cause.

## Look-ups on starved cores

[ports-38](ports-38-look-ups-collapsed.md) is not mended there. At 31a68e90, eight networks of the independent check shared about six cores, and look-ups collapsed in 9 of 15 runs. Receipts stopped for up to 54 s.
In seed 44310004, one client polled 19,000 ids after a loop of power cuts. For three minutes 2,300 calls a second timed out, and 70 were answered. No answer was wrong.

We tried no fix. By reading, a starved validator gives reads only their floor, and each call that its client gives up on takes a turn of that floor too. A higher floor would come out of the work that makes receipts.
The look-ups are marked as [known-19](known-19-look-ups-on-starved-cores.md). The marks of campaign-4 cover the late receipts.

**On the release, 2ddc45d4,** the overload among 100 on 8 vCPUs no longer broke P6: its longest gap was 6.4 s. It carried 3,252 a second of the easy load of 8,000, so it never recovered. Goodput was 61% of that, 21% of the transfers got no answer, and one client waited 18 s. That verdict has a mark beside the old one.
`starved-dead-leader-300` acked everything with a p99 of 30 s, but failed in a new way: at the end, validator 201 had all blocks and still called itself behind. The checker files that under P2, which no mark may excuse. A run takes 20 minutes and 19 GB, and we have not traced it.

## The overload among 100, traced

Transfers got no answer because they were accepted and then ordered too late. The controller's times grew with the intervals, and the SDK missed the overload. [Both are mended](../long-intervals-and-overload.md).
In the simulator that took the share without an answer from 28% to 2%, and on slower hosts from 12% to about 4%. The limit is 1%, so this stays open.
The campaign's marks of `overload` are deleted. They had excused a client's wait of any length, or a verdict that no run has given since.
