# A third down, on real hosts

## The question

The new flow control and the rules for a slow member were made in the simulator, whose starved hosts were fitted to one real run. One machine cannot show what they do, since its validators share their cores and have no tunnels.
Do they carry 150,000 transfers a second on real shared hosts with a bare quorum, where 5a038357 does not? If not, which stage takes the time?

## The answer

**No.** In six runs with a third killed, the new code had a p99 of 2.0 s at best. In three, payments stopped for 2.7 to 6 s and the backlog never cleared.
5a038357 was no better, and its worst run was worse. The hosts differ more from run to run than the builds do, so these runs show neither a gain nor a loss. Every run kept P1 to P7.

## Method

31 hosts of 4 vCPUs, shared with other tenants, with the reference round trips. Each runs one validator, its archive on the same disk, and its share of the load generator.
Traffic crosses tunnels, which take 0.3 to 0.6 cores of each host. Other tenants took up to 2.8 cores from the worst host, on average over a run. They moved between runs, so a seed does not repeat a run.

The load is 150,000 a second, with `--banks 0.1 --hot-wallets 2:0.2`. In second 7, ten validators chosen by the seed fail. Three others share their host with two busy loops from second 0.
In all runs but the first two, each host also recorded its validator's metrics and its own CPU and disk counters, once a second.

"Draft" is the controller shortly before 9852d122, with the rules for a slow member and the new dispatch. "New" has the code of ad9f79fd. Later commits did not run.

## The runs

They are in the order in which they ran. Times are in seconds. A p99 in brackets counts only accepted transfers, since over 1% were refused. The old lab does not report it.

| fault | seed | build | length | acked a second | p50 | p99 | refused | what we traced |
|---|--:|---|--:|--:|--:|--:|--:|---|
| ten killed | 1 | draft | 35 | 143,000 | 1.33 | 3.7 | 0 | worse from second 24; not traced |
| ten killed | 1 | 5a038357 | 35 | 141,000 | 1.08 | 3.4 | 0 | worse from about second 27; not traced |
| ten killed | 1 | draft | 35 | 149,000 | 1.11 | 2.0 | 0 | a survivor had lost 2.4 cores |
| ten killed | 2 | 5a038357 | 35 | 99,000 | 5.8 | | 197,000 | a survivor's disk stalled |
| ten killed | 2 | draft | 35 | 90,000 | 11.1 | (19.4) | 674,000 | two were behind; **a stop of 6.1 s** |
| none | 3 | 5a038357 | 30 | 151,000 | 0.77 | 1.53 | 0 | |
| none | 3 | new | 30 | 150,000 | 0.71 | 1.49 | 0 | |
| ten killed | 3 | new | 35 | 136,000 | 1.93 | (6.2) | 205,000 | a survivor had lost 2.4 cores |
| ten killed | 3 | 5a038357 | 35 | 46,000 | 18.1 | | 1,885,000 | one was behind; **a stop of about 5 s** |
| ten killed | 2 | new | 35 | 97,000 | 8.2 | (17.9) | 786,000 | one was behind; **a stop of 2.7 s** |
| ten killed, and back after 15 s | 1 | new | 40 | 85,000 | 11.8 | (17.1) | 1,416,000 | one was behind; **a stop of 5.7 s** |
| none, with 500,000 a second offered | 4 | new | 20 | 241,000 | (1.84) | (3.9) | 5,145,000 | refusals took 0.42 s, and 1.3 s at p99 |
| ten withhold, and read old history | 5 | new | 25 | 145,000 | 1.20 | 4.3 | 0 | 2.3% of the log were repeats |

Calm waits did not rise, in one run of each. Restarts in waves, changes of keys and 100 hosts were not run.

## What takes the time

**1. A member that is already behind becomes needed.** While all 31 run, no quorum waits for a starved host, and it falls behind without limit. In four runs, a survivor was 3 to 4.6 s behind at the crash.
Its window had shrunk to under 1 MB, against about 8 MB elsewhere. So it missed pushes, and had to fetch up to 90 MB/s as well. After the crash, next to nothing is certified until it has caught up.

In the draft's run with seed 2, the slower of two such members had fetched everything by second 10. Yet its measured wait rose to 4.7 s in second 11, and its window stayed at 0.3 MB until second 13.
Healthy hosts used 0.2 cores meanwhile, and the leader changed three times. The window needed until second 24 to reach 9 MB. The run with a return shows the same wait and the same slow recovery.
We suspect that lagging execution holds back grants that the quorum needs, but made no trial to prove it.

**2. The slowest survivor has no room to clear a backlog.** A host that has lost 2.4 cores leaves its validator about 1.2. That is just what 150,000 a second cost a member that is spared clients and checks.
With seed 3, its wait swung between 0.05 and 0.6 s, and the network executed 142,000 a second while most hosts had about a core idle.
In the best run, such a member spent these cores: workers 0.24, execution 0.19, receiving batches 0.19, chunks 0.17, the log 0.10, cuts 0.05 and the archive 0.05. Chunks, cuts and the archive are over a fifth, and no quorum needs them.

**3. One slow disk sets the pace too.** At 150,000 a second, a validator writes about 240 MB/s and reads about 250 MB/s, on the disk that also syncs its votes. Around each cut that rises to 550 MB/s read and 400 MB/s written.
In one run of 5a038357, a survivor's disk was almost always busy from second 13 to 25, and later completed nothing for over a second. Its log syncs took up to 860 ms, and the others' 1 to 13 ms. It had CPU to spare, and its disk was not full.

**4. Even the best run has little room.** Ordering took 0.50 s on average, the commit 0.39 s and the queue 0.06 s. The crash itself cost three seconds with a p99 of 2.4 s. After that, each second's p99 was 1.2 to 2.1 s.

**5. Those who return help late.** They restarted in second 22, and the first of them caught up in about second 35. Until second 37 the rate stayed near 100,000.

## What works

The rule for a slow member picks the right hosts. Clients left those that had lost 1.5 cores or more in the best run, and stayed with those that only had the two busy loops, whose syncs took 3 to 6 ms.
Other tenants hurt far more than busy loops do.

## Wrong guesses

- We first took the decline after second 24 for something that builds up in the product. A repeat of the seed did not show it. The first two runs have no samples, so its cause is unknown.
- After one traced collapse, we blamed disks. In the next five bad runs with a third killed, the slowest survivor was short of CPU.

## What to try next

1. Give the simulator the cases that it lacks: a host that cannot keep up before the crash, with about 1.2 cores for its validator, and a disk with limited bandwidth and stalls.
2. Let a needed member store and vouch while its execution lags, and let its window recover within a trip or two.
3. Keep a starved member from falling behind in calm times: put off its chunks and archive, and push to it instead of making it fetch.
4. Read and write fewer bytes for each cut, and let that work yield to syncs.
