# Overload on small machines: the queue grew with the intervals

## The problem

`scripts/campaigns/overload` had a goodput of 76% among 16 validators on two vCPUs. Among 100 on eight it had 61%, and a fifth of the transfers got no answer.
The two have different causes. All runs here shared their machine with builds and other tests.

Real runs were too noisy to compare designs: one campaign measured 9,351 a second at its first step and 4,383 at its second, and then a goodput of 11,765.
So we patched the simulator to be the lab's run: deadlines of 8 s, no repeat after "busy", equal hosts, and no cost for clients, tunnels or their packets.
With `--hosts --cores 1 --slower 8` it then gives what 16 real validators on two vCPUs do. Among 100 it gives 28% without an answer and 41% ordered too late, where the real run had 21% and 50%.

## Where the CPU goes, among 16

The two vCPUs are full in every second of the burst. The easy load of 5,000 a second already takes 1.3 to 1.95 of them, mostly for blocks.

| threads, under overload | share |
|---|--:|
| workers: BLS and clients' signatures, about half each | 29% |
| links | 15% |
| the log and the chunker | 13% |
| the core | 9% |
| the executor | 8% |
| the API, with all refusals | 6% |

No function has over 6%. So refusals do not eat the capacity, and neither do repeats (0.3%) or late transfers (none).

**The first seconds of a burst pay for the pipeline.** A transfer takes 1 s before the burst and 2.7 s in it, so 1.7 s of work is done before it shows as receipts. The pace (D2) also needs about 2 s to cut the cost of blocks.
Without noise that leaves 11,800 a second in the burst. The best step of the climb has 11,800 to 12,600, and a lasting overload 12,000 to 12,400. That is 94% or more.
The real 76% divides one noisy run by the best of several. Its timeline swings between 9,000 and 20,000 from second to second.

We changed nothing for this case, since nothing that we tried moved the ratio. Each figure is the burst's goodput in thousands a second, as the mean of three or six seeds. Seeds differ by a tenth.

| change | goodput | capacity |
|---|--:|--:|
| none | 11.8 | 11.8 |
| windows of two horizons, or five | 10.6; 12.5, with a p99 of 7 s | |
| half the halving wait, or twice | 11.7; 11.9 | |
| the rate's memory halved | 12.1 | |
| a pace of up to a step | 11.5 | |
| a pace three times as steep | 12.5 | 12.6 |
| bundles twice as late | 11.9 | 11.6 |
| the SDK's windows grow while it is refused | 11.8 | 12.1 |
| the SDK guesses a window more in an overload | 11.4 | |

The steeper pace gains 6% of both. We left it out, since it would also start in the main job's slow seconds, which we did not measure.

## Why a transfer got no answer, among 100

It was accepted, and ordered after its deadline. Such machines get intervals of 2 s, and three rules failed there.

1. **Every time of the controller grew with the intervals.** The horizon is 16 s, while a batch takes 2 to 3 s. So the widest window held 48 s of the rate, the halving wait was 2 s, and the share needed 16 s to follow it.
   In a trace, checks waited for 12 s while half of the window was still granted. Deadlines and P6 do not grow with the intervals.
2. **The SDK did not notice the overload.** It compares each second's new transfers with the best second's receipts (F16). Those came every other second, so the best second showed twice the capacity.
3. **It then sent each transfer at its last moment.** The oldest left the backlog first (F6), with 1.25 times the usual latency left. That also happens at any intervals if the excess is under a quarter.

## The design

- **A cycle (D2)** takes the horizon's place in the window, the halving wait and the controller's memories. It is the longest of 2.5 s, one interval of each kind, and a batch's trip less the wait, and at most the horizon. So nothing changes while the horizon is under 2.5 s, as on all machines that we advise.
- **The first window lasts 6 s at most.** It was a horizon of the first rate, and is filled before any wait shows. Among 100 such machines that was over 10 s of work.
- **The way through (D1) counts a quarter of a cycle in the queue,** not a step. [That came last](#a-loss-that-real-processes-showed), so the tables below lack it.
- **The SDK judges the load over a block interval,** if that is over a second.
- **In a backlog that has lasted, transfers with under twice the usual latency left go last,** the newest first.

31 validators, `--slower 14`, intervals of 2 s, no delay on the wire. Each cell is the mean of three seeds, offered 10,000 / 20,000 a second. The rows between the first and the last have a cycle of the trip plus a batch interval.

| | acked a second | no answer, % | ordered too late, % |
|---|--:|--:|--:|
| before | 4,155 / 4,665 | 9.9 / 9.2 | 28 / 32 |
| the SDK's longer round alone | 4,494 / 4,999 | 3.1 / 3.8 | 23 / 25 |
| that, and the cycle | 4,268 / 4,324 | 0.6 / 0.6 | 2.8 / 3.0 |
| that, and the order of the backlog | 4,077 / 4,474 | 0.5 / 0.3 | 2.1 / 1.1 |
| **kept** | 4,189 / 4,785 | 0.5 / 0.4 | 2.3 / 1.9 |

Among 100 at 8,000 a second, one seed went from 5,197 acked to 5,693, and from 27.7% without an answer to 1.8%.
Those runs had the long first window. It matters on slower hosts, which collapse from a cold start as real ones did: with `--slower 15`, 100 validators were offered 16,000 a second for 15 s.

| first window | acked, % | no answer, % | ordered too late, % |
|---|--:|--:|--:|
| 16 s | 6.5 | 12.0 | 61 |
| 8 s | 8.9 | 6.2 | 32 |
| **1.5 cycles, about the 6 s that we kept** | 10.2 | 4.3 | 27 |
| 4 s | 11.0 | 1.0 | 8 |

We did not take 4 s, since that would also shorten it at intervals of 1 and 0.5 s. There the first window must clear the backlog of a restart: `replay` among 31 acked 95.8% with 4 s, and 99.5% with 6.

The order of the backlog alone, among 16 that are offered 1.3 times their capacity, cut the accepted transfers' p99 from 7.4 to 6.1 s, and those without an answer from 0.1% to none.

**Cost.** 16 validators on a third of a core, with intervals of 1 and 0.5 s and long deadlines, carried 16,100 in place of 16,600 under overload. Their median wait fell from 5.4 to 4.1 s.

## A loss that real processes showed

We then ran 16 real validators on one vCPU, with intervals of 2 s and deadlines of 8 s, offered 24,000 a second for 25 s. The short first window had halved what they carried, and the core was half idle.
The way through was 10 s, so only an idle author took such a deadline, and each refusal narrowed the SDK's window. A large first window had hidden that. The way is now 7 s and the quorum's delay.

| real, two runs each | acked, thousands of 600 | no answer | accepted, p99 in s |
|---|--:|--:|--:|
| before | 74; 95 | 1,133; 0 | 9.1; 6.6 |
| the first window of 6 s | **46; 30** | 67; 112 | 5.7; 8.3 |
| **that, and the shorter way** | 80; 79 | 432; 370 | 7.2; 5.9 |

So this real case shows no gain, and had little to mend. In the simulator:

| before, and as kept | acked | no answer, % |
|---|--:|--:|
| the same 16 | 3,610 and 3,595 a second | 1.9 and 0.0 |
| 31, offered 20,000 | 4,665 and 5,206 a second | 9.2 and 1.2 |
| 100 from a cold start, against the first window of 16 s | 6.5 and 17% | 12.0 and 4.3 |
| `replay` among 31 | 99.2 and 99.5% | 0.1 and 0.1 |

We have not run 100 real processes with these changes.

## What lost

- **A cycle of the trip plus a batch interval.** It did as well in the simulator, but swings in the controller's model: the wait is too low an estimate of what the trip holds of it, so the cycle grows with the queue. Waits reached 7.4 s there, against 1.3 s with what we kept.
- **A first window of 2.5 s.** From a cold start the rate needed over 20 s to reach the capacity.
- **An idle author that asks for a trip and an interval too.** It took those 4.3% to 3.2%, in one seed.
- **A way through (D1) from the measured trip.** With 1.5 trips and an interval, the network carried 5,800 to 6,200, but 3 to 4% got no answer. With two trips it had 1% and no gain.
  Blocks come every 2 s, so a batch that misses one more than usual is too late. We chose the answer over the rate.
- **That rule at all times,** and not only while room is scarce. A long trip then refused everything, so that no shorter one was ever measured: gaps of 14 to 20 s.

## What stands in the way

The run among 100 cannot pass on eight vCPUs. Its easy load is 8,000 a second, and those carry about half of that, so waits are never normal.

## Other limits that we tried

| case | result |
|---|---|
| 20,480 clients, each on a connection of its own, pay twice within 22 s at a validator that allows 2,048. | All 40,960 were paid, at a p99 of 0.33 s, and other payments had 0.11 s. In a first run, beside simulations on the same cores, a third were paid. Our guess: once over 2,048 wait for receipts, each new connection ends one of those. |
| With a third down, one survivor's syncs take 600 ms longer. | Simulated, 13 validators carry about 90,000 of 150,000 a second meanwhile. Wider windows and forgiving that latency gained nothing. By its numbers the cause is the 64 MiB that may be unsynced: two syncs of 0.6 s pass 56 MB/s. |
| `needed-moving` among 31 (spells-1) | A cycle of up to 3 s at needed members, and a first window three times as large, left the p99 at 6 to 13 s in three seeds. Forgiving slow writes sooner gave 6.8 s against 10.7 in those seeds, and 10.4 against 8.2 in four fresh ones. |
