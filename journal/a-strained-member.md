# A strained member steps back, and its queue closes no window

## The problem

With a third down, every step waits for the host that is worst just then. On shared hosts that changes every few seconds. [There](where-the-time-goes.md#what-stands-in-the-way), 6 s of queue formed before the seal while the median host had 1.5 idle cores.
The simulator's `needed-moving` shows it: each second, a tenth of the hosts begin to lose 60 to 80% of their CPU for up to 3 s. In `needed-mild` they lose 40 to 65%. Each host's state, printed every second, showed three causes.

1. **The wrong members stepped back.** L12 averages ten pings. So 8 to 10 of 21 counted as slow, most of them for a spell that was over. They turned clients away and were excused from checks, while those who were starved just then did both jobs.
2. **A passing queue closed everyone's window.** With a bare quorum, an author has the narrowest of all grants, and that is always some starved member's. Its window then lasted less than a trip, so the rate fell, and the window with it. It opened again on a wave, which met the next starved host.
3. **Late votes deposed leaders.** A vote that was not final after 2.25 s made everyone complain, although a block became final every 200 ms. The election needed the same slow voters, and cost 1 to 4 s.

## The design

- **A flag (D24).** The core keeps a timer of 4 ms running, and adds up how long it is overdue. Over 40% of the time is strain. A member says so in its grants. While members are needed, those flags say who is slow, in place of L12.
- **A longer halving wait (D2).** It is a horizon while members are needed and any is slow.
- **A rate that falls only as far as work waits here (D2),** while members are needed. A healthy member's low rate is then another's doing.
- **The long timeout counts from the last commit (L4),** for as long again at most.

| signal | why, or why not |
|---|---|
| stolen time, from `/proc/stat` | It misses a quota, a stopped process and busy neighbours inside the machine. The core would need a new input, and the simulator a model of it. |
| how long fresh work waits | It comes only once there is a queue, goes when stepping back has worked, and a wave raises it everywhere. Beside the timer, a limit of 150 ms gave a mean p99 of 6.4 s, against 5.9. We use it only for members that L12 calls slow, which a timer misses if the cause is a disk. |
| **the core's own timer** | It needs no input, and the simulator runs the same code. It costs up to 250 wake-ups a second, only while needed and busy. |

The flag is the top bit of the height. The window's lowest bit would be set at random by old validators, and a new message would count as malformed there. An old validator that reads the flag allows itself up to one more window against that member. It raises no flag, so new authors do not spare it while it is needed.

**Liars.** Those that withhold their word make members needed, and could then take all f places with false flags. So only the flags of members whose word orders batches count. Liars that do vouch are at most f/4 while the rest of the f are dead. No simulated run aimed at this; a scripted test does.

## What each change gains

Simulated, 31 validators, 150,000 a second offered, with [the past on spare time](../docs/spec/dissemination.md#a-slow-member). Each cell is thousands a second / p99 in s. **Seeds differ by a factor of two in p99.**

    tidewater-lab sim --validators 31 --seeds 41 --weight 128 --situation needed-moving

| moving | seed 41 | 42 | 43 |
|---|--:|--:|--:|
| none of these changes | 90 / 33 | 66 / 25 | 73 / 37 |
| flags, the halving wait and L4 | 132 / 8.9 | 140 / 14.3 | 143 / 9.1 |
| **kept:** those, and the rate that falls only while work waits | 139 / 15.5 | 147 / 12.2 | 132 / 8.5 |
| the third row without flags | 110 / 23 | 117 / 18 | 114 / 23 |
| the third row without the longer halving wait | 130 / 15 | 123 / 15 | 117 / 15 |
| the third row without the change to L4 | 131 / 15 | 115 / 19 | 117 / 12 |
| the third row, and a strained member stops executing at once (a58ccfec) | 149 / 13.9 | 153 / 10.3 | 146 / 5.1 |

Over seven seeds, what we kept carries 132 to 156, and 143 in the mean, at a p99 of 6 to 16 s. We did not run each change alone, only all but one.
The rule for the rate gains nothing here (141 without it). Where the same three of 13 stay starved, it took the mean settled p99 of ten seeds from 1.41 s to 1.35, which is weak evidence.
These runs had that rule at all times. We limited it to needed members last, since we suspect it of the cost under overload below. `d22_survivors_that_are_over_twenty_seconds_behind_do_not_throttle_the_load` had also missed its 3 s by 14 ms, and holds with that limit.

| | none | with them |
|---|--:|--:|
| mild, seeds 41 and 42; the third row's rules | 146 / 4.6; 142 / 4.4 | 149 / 2.0; 154 / 2.0 |
| lagged, seed 41; a58ccfec | 133 / 11.2 | 141 / 2.7 |
| lagged, seed 31; a draft | 139 / 2.5 | **134 / 4.2** |
| calm, seed 41 | not run | 150 / 0.65 |
| overload, seeds 31 and 41: accepted p99 | 302 / 2.60; 292 / 2.54 | 302 / **2.76**; 290 / **2.81** |
| withholders, seed 31; a draft | 149 / 3.2 | 148 / 3.0 |

**On 100 hosts,** with a third down and three slowed, a58ccfec carried all at a p50 of 1.04 s and a p99 of 1.96 s. Two members that we looked at counted 3 to 6 as slow in all seconds but one, which had 11 and 12. So the timer tells real starvation from the usual waits for a core. That run has other changes too.

**Four real processes** on one shared machine, 120 ms apart and with one killed, carried all of 6,000 a second. In turn, a survivor was stopped for 12 ms in every 17, for 2 s. A peer's metrics showed it as slow after 168 to 230 ms, which includes 60 ms on the wire, and no more about 0.5 s after the end. a2ceeff6 never showed it in those six spells, and carried that light load too.

## Built and removed

It is in a58ccfec.

- **A strained member stops executing at once,** for up to 3 s, even if its own clients wait. In moving, five seeds carried 150 in place of 144, at 8.3 s in place of 10.5. But where the same three of 13 stay starved, the settled p99 of five seeds was 1.46 s in place of 1.33, and that is our target.
  We tried it only in a strain's first 3 s, only for members that L12 had not named, only over 67%, and only behind a long queue. None had the gain without the cost.

## What failed, and wrong guesses

- We had thought that grants were not the lever. With the window simply held open, the same seeds went from 95 and 115 to 146 and 152.
- The pace is not the lever. Without it, and without the leader's wait for late commits, two seeds gave 146 / 6.5 and 131 / 9.2, against 130 / 9.6 and 152 / 5.4.
- Flags beside L12, and not in its place: 139, 107 and 136, against 149, 159 and 148.
- Sending bundles only after 2 s: 127, 133 and 127 in those seeds. Handing a strained member's queue to peers in place of turning clients away did not mend that.
- Keeping a flag for 1.5 s at members that L12 names: 142 against 149.
- Counting a wait of 31 ms as strain at such members: with 150 ms, the p99 fell from 5.2, 8.7 and 8.9 s to 4.5, 5.5 and 7.8.
- Letting an election's winner pass the lead on early made no difference that we could tell.

## What stands in the way

**Moving is still far from 1.5 s, and misses 5% of the load in the mean.** A host that has lost 80% cannot even receive and store the bytes, so a batch takes 1.6 s to be ordered and 1 s to be committed. The crash then leaves a backlog at the clients, which a network with so little to spare does not clear within the run.
A starved leader is still deposed for an overdue bundle, and its successor then stays for 32 s wherever it is placed.
