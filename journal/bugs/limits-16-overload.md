# limits-16, limits-17, limits-18, limits-32: what overload and junk still cost

limits-16 was closed by [credit](../credit.md), which also has the newest figures for limits-17 and limits-18. The others are open. Each has a test that is expected to fail.

**limits-16.** The stall with `--cores 2` was put down to the simulator's lack of flow control. That was a part of it: retries alone cost each host more than its two cores.
A simulated host now stops reading simple clients while its API is behind, and the longest gap in that seed fell from 39 to 13 s. The rest is ours, and needs no fault.
Reading, checking and refusing what clients send has priority over checking peers' batches. At five times what the cores carry, the checkers got 1% of a core, and receipts stopped.
A validator that was behind even checked signatures before it said so. Three rules now leave the CPU to what has been accepted.

- *Backpressure.* A validator refuses about 50,000 transfers a second, and reads clients that are over their share up to 1 s later.
- *Longer pauses.* After any refusal by the core, the client's transfers are refused unchecked for three times as long as that verdict took, up to 1 s.
- *No new work while batches are late.* An author refuses clients while over a full batch of its own has had no certificate for 1 s.

| 4 validators on 2 cores, 300,000 offered a second | acked, of 9,000 a run | longest gap of each run |
|---|--:|--:|
| before, 4 seeds | 220 | 21 to 81 s |
| backpressure alone, 4 seeds | 3,400 | 7 to 12 s |
| the pauses alone, a third as long, 8 seeds | 280 | 25 to 79 s |
| all three, 32 seeds | 4,500 | 3.5 to 9.7 s |

That is close to P6's limit. With 25,000 refusals a second, one seed of 24 had a gap of 12.9 s. In every seed some transfer also waits 25 s without hearing "busy", and that stays an expected failure.
We left the checkers' priority alone: [raising it lost](../small-machines.md) on real processes. The runs with 100 processes ([campaign-1](campaign-1-a-hundred-starved-processes.md)) were repeated only later. Their validators refuse far fewer than 50,000 a second, so only the pauses can help there.
These rules do not mend campaign-5, whose clients mostly look transfers up: one run of it still went 22 s without a receipt.
Four real validators on four cores, offered 100,000 a second, acked all at 63,000 a second, with a longest gap of 0.16 s. We have no such run from before.

The cost: a client that is refused in bulk hears its answers up to 1 s later, and a repeat may hear `busy` or `behind` for that long.
Tests: `p6_receipts_go_on…`, `a_slow_refusal_is_repeated_unchecked…` and `d2_clients_are_refused_while_over_a_batch_is_late…`. `an_http_submission_waits…` and `each_request_of_a_stream_waits…` show that the real API obeys the wait.
The simulator's hosts model it as they do a busy API: a simple client's request is lost, and the SDK's is read later. A second reader found that model of a busy API fair, since a real socket fills too.

**Review.** Those two tests were added, and the API passed both as it was. By reading, the 50,000 a second holds only for clients with few calls: each call waits at most 1 s, so a client with 256 can still have 256 requests read each second.

That is mended. A request that has been read now waits in a line of its client's, whose head takes the wait that is due at that moment. So each refusal is paid for before the next request is let in.
`a_clients_parallel_submissions_wait_for_the_backpressure_one_after_another` failed before. The cost: while a client is over its share, a call of its can wait up to 1 s for each that is ahead of it.
The simulator has no such line, so the figures above are unchanged.

**limits-17** has [a file of its own](limits-17-early-repeats.md).

**limits-18.** batches-3 and batches-5 have closed what liars could take beyond their caps. Within their caps they still decide how much CPU is needed.
Seven validators on half a core carry 2,000 a second with a p99 of 1 s, and two flooders make that 13 s. With 100 such validators, `replay` still has a transfer wait 28 s.
The remedy is a rate cap in genesis that the machines can carry.

**limits-32.** Liars can fill every disk at their rate caps. A lower cap for an author whose batches add nothing to the log would stop repeats only.
There are no fees, so a liar can as well pay itself, and those payments look like a bank's. We see no fix short of fees, or of members voting the author out. [A later attempt](limits-32-junk-at-the-cap.md) confirmed that.

A second check found the changed test stricter: it now forbids the gap in receipts that it used to expect.

**Review.** A stream that was not read could keep its place in the line for good. That is [ports-22](ports-22-unread-stream-keeps-a-turn.md), which is mended.

## A second attempt at limits-16

**The long gaps were the simulator's.** With 60 seeds in place of 32, one had a gap of 11.7 s. After [D22](limits-17-early-repeats.md) five had, up to 13.2 s. In the two that we looked at, leaders changed again and again while the verifiers were full.
Admission checks up to 512 transfers at once, which takes 2.4 ms, and votes wait for that. The simulator also took 512, although each stood for 1,024. So one check could last 2.3 s.
On hosts with cores the group is now divided by the weight, as the checkers' already was. A real validator is unchanged.

| 60 seeds | acked, of 9,000 | median gap | longest gap |
|---|--:|--:|--:|
| groups of 512 simulated transfers | 4,600 | 6.1 s | 13.2 s |
| groups of 512 real ones, or one simulated | 6,100 | 1.7 s | 4.7 s |

`p6_nor_do_receipts_pause_for_long…` has three of the seeds that failed. The figures further up are from the old model, so they overstate the gaps.

**Review of that change of the model.** It stands, and hides no regression. The rise from one seed to five was chance: on the old model, 8 of 150 seeds have a gap over 10 s with D22, and 8 of 156 without it.
Only two seeds are in both sets. On the new model the longest gap is 4.6 s in 60 seeds with D22, and 3.6 s in 45 without.
The weight is only a way to sample, so a true model gives the same result at any weight. The new one nearly does, and the old one comes to the same figure as the weight falls:

| median of the longest gap, same real load | weight 1,024 | 256, 8 seeds | 64, 2 seeds |
|---|--:|--:|--:|
| old model | 5.4 s | 4.7 s | 2.3 s |
| new model | 1.7 s | 2.0 s | 2.6 s |

At a weight of 1,024 a simulated check still lasts twice as long as a real one can. We made no run on real processes.

**Nobody can be told "busy" in time, and that stays open.** We built three changes, and kept none. With each, some transfer still waited over 25 s without hearing it. The first two ran on the old model only.

| change | result |
|---|---|
| ask a client that is over its share to stay away for 5 or 15 s | The same run either way: the simple client repeats after 1.5 s whatever it is told. |
| that, and refuse two or four times as many in a second | 3,600 and 2,500 acked in place of 4,700, with gaps of 13 and 10 s. |
| refuse up to four times fewer while our own batches are late | 10% more acked on the old model, and 2% on the new. Under the burst of batches-4, the gaps were no shorter. |

By our estimate, these clients send each transfer about 25 times in 25 s, or millions of requests a second. Four validators refuse 200,000, and cannot tell a first request from a repeat without reading it.
What is left to try is a refusal for a whole connection, which names no transfer. That is a change of the API.

## An attempt at limits-18

In the test, two liars' batches are soon no longer certified, but are still received and checked. Checks get 5% of a core on the slowest host, so honest batches take 3 s to be certified.
The throttle (D20) does not help, since an eighth of the cap is 11,000 transfers a second for each liar. We tightened it in steps. None reached the test's 3 s in every seed, and we kept none.

| p99 in s, on the old model of admission | seed 0 | 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| the two crash, for comparison | 1.7 | 2.3 | 2.4 | |
| unchanged | 14.4 | 11.0 | 12.8 | 8.0 |
| the throttle's floor 20 times lower | 12.5 | | | |
| a push that is over the throttle is dropped unchecked | 14.0 | | | |
| both, with the low floor only while our own batches are late | 6.3 | 8.6 | 6.8 | 5.2 |
| that, and a pause lasts a minute | 5.1 | 4.5 | 7.0 | 4.1 |
| dropped, a floor that is always 50 times lower, and a pause of a minute | 3.8 | 3.6 | 3.0 | 2.6 |

A rule that waits for lateness comes too late: the first second of the flood alone spoils the p99. The last row bans, in effect, whoever sends four times what the third busiest does, and an honest bank on a quiet network can do that.
[Dropping by arrival](../small-machines.md) has also lost on real processes. The simulator's pauses are weaker than real ones: what was sent during a pause all arrives at its end. So real validators may gain more from the middle rows.
On the new model the unchanged code gives 11 to 18 s.

## On real processes

Sixteen validators shared two vCPUs of an EPYC, with the round trips of the reference network. We ran eaedd3b and 2e2aa7a in turn, three times each:

    tidewater-lab bench --validators 16 --wallets 100000 --wan networks/kelpline-wan.toml \
        --validator-cpus 0,1 --rate 14000 --seconds 15 --deadline-s 8

| offered a second | offered | acked at eaedd3b | acked at 2e2aa7a |
|--:|--:|---|---|
| 14,000 | 210,332 | 23,398; 23,002; 27,663 | 14,115; 13,575; 11,485 |
| 22,000 | 330,530 | 34,355; 29,102; 31,427 | 24,871; 33,516; 31,206 |

Both collapse, and at the lower rate **the fixes have halved what is left**. We have not traced which fix did that. Certifying a batch takes 7 to 8 s, where it took 6 s, and the deadline is 8 s.
So validators probably spend their cores on transfers that expire before they are ordered. They also write 8 to 9 bytes to disk for each byte that is acked.

The first run of 2e2aa7a broke a promise, and we did not keep which. On a Xeon, twelve runs at 14,000 and 18,000 a second kept every promise. With one vCPU we made two runs each at 7,000, 9,000, 11,000 and 13,000 a second.
Three broke P6, and nothing else: one at 11,000 with a gap of 10.03 s, and both at 13,000, with 16.1 s (`git show 57083689:results/faults/failures/overload-on-one-vcpu-2e2aa7a.json`) and 17.6 s. In all eight, some client waited 13 to 22 s.

## The collapse on real processes, mended in part

**Cause.** At 7,000 a second on one vCPU, validators refused 289 of 105,125 transfers, committed nearly all, and executed 13,296: the rest had expired. The checks of peers' batches got 7% of the core.
Every limit of D2 is either a share of the rate cap or is multiplied by the slowdown, which is 16 there. So a client was refused after a wait of 8 s, or once batches were 16 s late. A deadline is not multiplied.
We did not find which fix made this worse than at eaedd3b. No thread's priority had changed.

**Fix.** Where the slowdown is over 1, an author refuses a transfer if its batches wait for a quorum for over a quarter of the time left, and the work ahead would take over two thirds of it (D2).
It measures the wait for a quorum of shares and not for the certificate, which a lying checker can delay. With a deadline of 50 s the rule begins at a wait of 12.5 s. With the usual cores it never does.
Test: `d2_small_machines_that_are_behind_with_checks_refuse_what_would_expire`, which fails without the rule.

The command is that above, on one vCPU of a Xeon that carries about 2,000 a second. Compilers kept the machine busy, so runs differ widely. Old and new ran in turn or side by side, and the table has all runs of both.

| offered a second | offered | acked before, thousands | longest gap, s | acked with the rule | longest gap, s |
|--:|--:|---|---|---|---|
| 2,500 | 37,302 | all, 4 times | 0.6 to 0.9 | all | 0.7 |
| 3,000 | 44,814 | all, 4 times; 42; 7 | 0.6 to 8.4 | all or nearly, 3 times; **12; 13** | 0.6 to 5.2 |
| 3,500 | 52,363 | 27; 52; 52 | 0.6 to 3.0 | **25; 36; 23** | 1.3 to 4.8 |
| 7,000 | 105,125 | 13; 14 | 7.7; 7.3 | 31 | 2.1 |
| 9,000 | 134,966 | 4 | **14.9** | 28 | 2.8 |
| 11,000 | 165,071 | 11 | 8.8 | 31 | 3.5 |
| 13,000 | 195,191 | 7; 2 | **16.2; 15.7** | 30; 21; 45 | 2.4; 6.7; 3.1 |

Six of the runs with the rule were of a trial build, whose least pace was 6% lower. In two runs with the rule some client still waited over 10 s, and up to 14% of a hard overload got no answer, where it was 86 to 96%.

**Cost.** A short load of about one and a half times the capacity gets fewer receipts. Before, validators often queued all of it and worked it off just in time. Now they begin to refuse, and the SDKs' retries then bring about 70,000 refusals.
We think that these take the CPU, and that transfers grow old in the SDK meanwhile. We kept the rule, since a halt is worse.

**What lost.** Refusing from a sixteenth of the time left, with work ahead of a third of it, acked 35,000 to 55,000 of a hard overload and answered nearly all. But it refused part of 2,500 a second in two runs of three.
Leaving out of a batch what will probably expire was no help, in one run. At most one or two uncertified batches for each author gave mixed results, and is the next thing to try: each batch costs every validator a signature.

**Review.** The limit to a slowdown over 1 is caution, and not a cause. A deadline is missed in the same way on any machine, and the rule was tuned on one lab setting and never tried with the usual cores.
It does apply to real networks whose genesis is made for fewer than four cores. But a network made for four cores that runs on less gets no help from it. Why it may need none: its other limits refuse after 0.5 s and 1 s.

The refusal does not stick, and a repeat of a queued transfer is accepted: `d2_the_long_wait_of_a_partition_does_not_keep_clients_out_after_it`. But only the next batch's quorum ends a long measure.
So after a partition, however long ago, an idle author may call part of its first large clump busy until then. A restart with old uncertified batches should do the same. That was [limits-53](limits-53-busy-long-after-a-partition.md), which is mended.
The rest is by reading. A repeat of a logged transfer is answered before it reaches the rule. A short deadline has only its own transfer refused. If f liars keep their shares back, the wait is that of the slowest honest validator.
The work ahead also counts parcels that are with helpers, which a lying helper can hold, but that alone refuses nobody. Planted bugs: `admits-what-would-expire` and `refuses-for-a-silent-checker`.

A later review, by reading, found no way for a peer to make the rule for early refusals overflow, or refuse clients once the queue and the uncertified batches are gone. Declarations and transfers that a handover has cut off do not pass through it.
