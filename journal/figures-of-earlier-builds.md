# Figures of earlier builds

These stood in [the page on performance](../docs/performance.md) until release 0.1. Each is of a build before that release, and none was taken again.
They are kept because they show what today's runs do not: hosts with cores to spare, a billion accounts, and one shared disk.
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
