# Figures of earlier builds

These stood in [the page on performance](../docs/performance.md) until release 0.1, and are of builds before it. The last section is of release a2ceeff6.
They are kept because they show what today's runs do not: hosts with cores to spare, a billion accounts, one shared disk, very crowded hosts and small packets.
`git show 57083689:docs/performance.md` has the whole page.

## On 100 hosts

Each host is a virtual machine of 8 vCPUs. Its validator may use four, and its bank's client the others. A tunnel adds the round trips, and takes over a core.
Other tenants took over half of the worst hosts. TCP uses BBR and [our settings](../deploy/sysctl.conf). **Packets are up to 60,000 bytes.** The signer is in the validator's process, and the archive on its disk.

Cells list each run. Two lasted 90 s and the rest 18 to 26 s, and the first 5 s are left out. P1 to P7 held in each. [The reports](../results/many-hosts/README.md) name the builds and the commands.

| transfers a second | p50 ms | p99 ms | cores | target |
|---|--:|--:|--:|---|
| 150,000 | 540, 544, 545 | 686, 682, 739 | 1.32 | 550 / 680 on 0.9 cores: **p99 and CPU missed.** The roofline is 0.4 cores |
| the same with 0ee91255, in turn | 610, 610, 619 | 768, 760, 783 | 1.68 | |
| 300,000 | 569, 583 | 909, 801 | 1.92 | p99 of 1 s |
| the same with 0ee91255 | 912 | 1,624 | 2.18 | |
| 300,000: 80% at four banks, and two very hot wallets | 648 | 1,002 | 1.83 | 1.2 s for every bank: **the worst had 2.5 s** |
| 300,000, and a fifth are killed for 8 s | 688 | 1,444 | 1.93 | 2.5 s |
| 150,000, with bursts of 2.5 times | 572 | 863 | 1.48 | 1.2 s |
| 150,000, and a third are killed in second 1 | 856 | 1,177 | | 1.2 s: **1.8 s in the first seconds, and 14 s on ordinary hosts** |
| 150,000, and a third forge, withhold and lead slowly from second 1 | 919 | 2,096 | 1.43 | 2.5 s: **5.6 s in the first seconds** |
| 150,000, and all keys change | 565 | 2,232 | 1.48 | 2 s in every second: **the worst had 2.8 s** |

With [an earlier build](ceiling-on-hosts.md), 100 million accounts raised the p99 by 2%. **Hosts of only 4 vCPUs carried 198,000 a second:** the tunnel, the client and other tenants left the validator about two.
Do not plan a network of over 100 validators, or one that loses packets, without measuring it. [The journal](the-first-target.md) has older runs of both. 1% loss added 0.3 s to the p99.

## In the simulator

The following runs are simulated, on hosts of 4 cores of which three have lost half of their CPU.
Each is offered 150,000 a second, and carries all of it. The p99 is of what was sent from 4 s after the fault on. Cells list each seed, from 700 on.

    tidewater-lab sim --validators 31 --seeds 700..705 --weight 128 --situation starved-third-down

| a third | validators | p99, s (target: 1.5) |
|---|--:|--:|
| are killed | 31 | 1.34, 1.43, 1.34, **1.54**, 1.37 |
| lose 80% of their CPU | 31 | 1.38 |
| freeze for 2 s in every 4 | 31 | **2.1** |
| withhold, and read old history | 31 | **2.1** |

With all up and 580,000 offered, the 31 carry 293,000 to 305,000. The p99 until a refusal is 0.6 s, and that of accepted transfers **2.5 s**, where the targets are 1 and 2 s.

## On one machine

These are three runs each, in turn, on 32 vCPUs with files in memory. [The journal](a-billion-on-one-machine.md) has the commands.

| validators and load | measured |
|---|---|
| one, with a billion accounts, at 150,000 a second | p99 of 61, 204 and 59 ms, and 49 bytes an account. With 4 million: 59, 535 and 67 ms |
| 4 at 150,000 a second | p99 of 73 to 75 ms. 0ee91255 has 122 to 157, on about the same CPU |
| 4 at 100,000 a second, sharing one real disk | **p99 of 131 to 177 ms, where 0ee91255 has 84 to 97.** They all check and archive a chunk at once |
| 100, offered 40,000 a second | **they carry only 5,600 to 15,000,** and one run had no receipt for 10.2 s. Offered 16,000, they can carry it all. 0ee91255 carries 4,400 to 8,400 |

These are three runs each of 31 validators at 30,000 a second, over the reference round trips, with [the lab's](../lab/README.md#faults) faults. A *stall* is a time with next to no receipts.

| fault | stall | worst second's p99 |
|---|---|---|
| `restart` of the leader and its next two successors | 0.16 to 0.22 s | 0.79 to 0.84 s |
| `amend-rules` | 0.70 to 0.75 s | 1.5 to 1.6 s |
| `rotate-keys` of all | 0.84 to 0.95 s | **1.9 to 2.2 s, where our limit is 2 s** |

## Release a2ceeff6 on 100 ordinary hosts

This stood on that page with release a2ceeff6. "The release" is that one, and "the last release" is 5a038357.

| | target | figure | |
|---|---|---|---|
| any third down, and three survivors slowed | all carried for five minutes, at a p99 of 1.5 s | 69,000 a second, at 20.6 s. In a run of one minute: 93,000, at 19.4 s | **missed** |
| that third returns | normal waits within 5 s | 139,000 a second, at a p99 of 13.3 s. Not normal after 28 s | **missed** |
| a third withholding | no worse than if they were down | 132,000 a second, at a p99 of 13.6 s | met, but only because both are slow |
| a third slow or flapping | the same | | not measured |
| restarts in waves of ten, and then new keys for all | no gap over 2 s, no wait over 5 s | a gap of 4.0 s, waits of up to 26 s, and 19% not acked | **missed.** Met on better hosts |
| a leader or a region lost | the same | | not measured |
| no faults | a p99 of 0.8 s, on 0.9 cores | 1.58 s, on 1.54 cores | **missed** |
| the same, against the last release | 0.65 times its CPU, and 0.9 times its p99 | 0.99 and 0.98 times | **missed** |
| the same on quiet hosts | a p99 of 0.68 s | | not measured |
| the peak | 300,000 a second at a p99 of 1 s | 215,000, with 450,000 offered | **missed** |
| beyond the peak | refusals within 1 s, and the rest within 2 s | p99 of 2.1 and 3.3 s | **missed** |

The hosts are joined as in the [reference network](../networks/kelpline-wan.toml), with packets of up to 60,000 bytes. Each has 4 shared vCPUs (AMD Zen 4), for the validator, its bank's client and a tunnel that takes about one. The archive is on the validator's disk.
**These hosts were crowded.** Other tenants took 0.4 cores from the median host, and usually over 1.5 from 5 to 17 survivors at once. That is harder than the three slow hosts of our target. Processors differ by up to a factor of two between sets of hosts.

The load is uneven (`--banks 0.1 --hot-wallets 2:0.2`), with 4,000,000 wallets. Faults strike 33 random validators in second 7. A *slowed* survivor is stopped for half of the time. A *starved* one loses half of every core, as do its tunnel and its client.
Each figure is **one run,** of 15 to 60 s but for the five minutes and the restarts. Waits are of the acked transfers, whose deadline is 20 s, or 10 s under overload. [The reports](../results/many-hosts/README.md) name the builds and the commands.

No check found a wrong answer, but two runs are not clean:

- **The run of five minutes broke P6,** with no receipt for 13.1 s. One survivor's shared disk took 4 to 7 s for each sync, and with a third down every survivor is needed. Two shorter runs had such stops of 6 and 8 s.
- In the run with restarts, one host's check did not finish. Its figures are of the other 99 banks.

These runs are not in the table above:

| | offered a second | carried | p50 / p99, s |
|---|--:|--:|--:|
| a third down, and three survivors slowed | 75,000 | all | 1.3 / 4.1 |
| the same | 40,000 | all | 1.0 / 2.5 |
| the same, with the last release | 150,000 | 75,000 | |
| a third down, and three survivors starved | 150,000 | 111,000 | 4.2 / 14.8 |
| a third down, and none slowed by us | 150,000 | 70,000 | 7.9 / 20.8 |
| no faults, with `--books 1`, on 1.61 cores | 150,000 | 137,000 | 1.3 / 3.7 |

At the two lower rates, the crash itself set much of the p99: a usual second after it had 1.7 and 1.3 s. No disk stalled in those runs. With a third down, such a stall stops payments at any rate.
The round trips alone allow a p99 of 0.52 s, or 0.68 s with a third down. [The journal](where-the-time-goes.md#the-third-table-the-release) shows each phase, and what stands in the way.

### On better hosts

These 100 had quicker processors (Zen 5), and only 2 to 4 survivors lost over 1.5 cores. **The release itself did not run on them.** These builds came just before it, and differ mainly in [how they receive batches](a-starved-members-intake.md).
Each row is one run at 150,000 a second. Every transfer was acked, and every check finished and found nothing.

| | lasted, s | p50 / p99, s | longest gap, s | |
|---|--:|--:|--:|---|
| no faults | 20 | 0.61 / 0.89 | 0.4 | on 1.20 cores |
| a third down, and three survivors slowed | 35 | 2.3 / 5.3 | 2.1 | the last seconds had a p99 of 2.3 to 3.5 s |
| a third down, and three starved of 65%, receiving as the release does | 28 | 1.3 / 3.8 | 0.5 | the last seconds had 1.3 to 1.7 s. The older way had a p99 of 4.6 and 15.5 s |
| a third back after 15 s | 100 | 0.75 / 2.3 | 1.6 | 1.9 s in the worst second after their return |
| a third withholding, and three slowed | 32 | 1.0 / 5.1 | 0.5 | 6.2 s at the onset, and again 20 s later |
| restarts in waves of ten, and then new keys for all | 110 | 0.70 / 1.5 | 0.6 | the longest wait was 3.4 s, and the worst second's p99 2.2 s. The last of three handovers came after the load |

### With small packets

31 crowded hosts carried an even load of 20,000 a second in packets of 1,500 bytes, without faults. No higher rate has run with such packets, which cost the tunnel much CPU.

| packets lost | none | 0.1% | 1% |
|---|--:|--:|--:|
| p50 / p99, s | 0.56 / 0.86 | 0.57 / 0.95 | 0.77 / 1.23 |
