# known-25: a join that is slower than the network does not end

**Found** in [runs on overloaded cores](../rolling-checkpoints.md), where a join stood still for two minutes.

**Cause.** A plain transfer adds under 200 bytes to the checkpoints, and about 500 to the log. So a member that can take the log can overtake the checkpoints, whatever their size. Three things kept it from that:

- It took the log as well. It read, checked and stored every push, and fetched and executed old batches, although the join would make all that needless. State got what was left, at a lower priority.
- On a thin link, fetching collapsed. The 40 parts of its window share the link, so below 27 MiB/s each takes longer than the timeout of 1.5 s. Each was then asked of a second peer, and a third, which made all slower still.
- Peers kept a checkpoint for 10 s, and the joiner for 5 s. If one round of answers took longer, no checkpoint was ever complete, at any rate.

**Fix (E14).** From when f+1 peers offer a checkpoint that is `join_lead_s` ahead, a joiner reads no pushes and fetches no batches. And while anybody fetches state, peers keep a minute of checkpoints. That is 1.3 GB at 150,000 a second, at any size of state.

A part now gets twice the time that f+1 peers have lately taken, so liars cannot stretch that. Before any has come, no second copy is asked for while more than f peers are overdue.
This is the share of the link that brought new parts, among 100, in a model of a link that all answers share equally:

| MiB/s | 5 | 10 | 20 | 40 |
|---|--:|--:|--:|--:|
| before | 0.07 | 0.10 | 0.50 | 1.00 |
| only the longer timeout | 0.07 | 0.90 | 0.97 | 1.00 |
| only no second copies | 0.07 | 0.23 | 0.63 | 1.00 |
| both | 0.60 | 0.93 | 0.97 | 1.00 |

At 3 MiB/s it still collapses, to 0.11. We thought of sizing the window by what has just come. But parts that share a link all come at once, and would then widen it.

The first rule must not halt a network that needs this member, so it holds only while a quorum of the others votes. It also ends if no state arrives for 20 s, so that a join which nobody supplies does not prevent the ordinary catch-up.

**Wrong guess.** We first made way only once a part of state had come, and the target had moved. In the simulator, with a link of 6 MB/s and a log of 4, the answers to fetches filled the link. No part came for 30 s, and the join ended only with the load.
With the rule as it is, it ended 17 s after the start. With a link of one and a half times the log, it now ends at 2,000 and 4,000 transfers a second, and did not without the rule. At 1,000, which is 6 Mbit/s, it still does not.

| option | verdict |
|---|---|
| Peers lend one whole checkpoint for as long as the joiner needs | Not built. The download would always end. But it differs from the chosen design only for a member that takes state more slowly than it changes, and that member then loses against the log, which grows faster still. A liar could also make every peer keep a second copy of the state. |
| Authors stop pushing to a joiner | Not built. It needs a message, and older peers would go on. Not reading the lane has the same effect. |
| Keep a minute of checkpoints always | Not built. Every member would pay that room all the time. |

**What is left** is a machine or a link that is too slow for the log, or a link of under about 40 Mbit/s. If what it lacks has reached no new low for 60 s, it logs an error, and `/ready` answers `too slow:`. It goes on trying.

**The upgrade** from an earlier format was listed here too. It always ends, since each run converts only what is there, and the old validators halt at the handover.
The fault was another: `--declare-ready` declared after one run, however much had been added meanwhile, and payments then waited for that rest. It now repeats until a run takes under a minute, or is no shorter than the one before. If such a run takes over ten minutes, it refuses.

**Tests.** `e14_a_join_ends_although_its_peer_is_three_times_as_fast` and `e14_a_thin_link_is_not_filled_with_second_copies` failed before, as did the simulator's `e14_a_member_whose_link_has_little_to_spare_joins_at_the_full_load`. Also `e14_a_peer_keeps_checkpoints_for_a_minute_while_state_is_fetched_and_never_longer`,
`e14_a_validator_that_stands_aside_takes_no_batch_until_that_ends` and `e14_a_join_that_comes_no_closer_says_so_and_ends_once_its_peer_slows_down`.
`a_member_declares_only_once_its_conversion_has_caught_up` tests the upgrade's rule with made-up times.

## Chain replies filled the link

`e14_so_does_one_whose_link_carries_6_mbit_s` was marked. We had blamed the window of parts, and second copies of batches. **A trace showed neither.** For the first 14 s of 28, the link carried copies of the *chain*.
A reply of commits is 1 MiB, and had 700 ms. So under 12 Mbit/s every reply timed out, and the next attempt asked three times as many peers, also those that still owed one. Each copy held a few newer blocks, which counted as news and began another round.

**Fix (C4).** While a quorum votes without it, a member asks no peer that owes a reply, and nobody while more than f do. It gives a reply twice as long as the last one took. A debt lapses after 5 s. A member that may be needed asks as before.

| among four, at 6 Mbit/s | seeds in which the join ended within 28 s |
|---|---|
| a timeout of 5 s, once the join has the link | 1 of 2. The copies are asked for before that |
| no repeat of the same request | 3 of 4 |
| **no request at all while over f owe** | 6 of 6 |

**Tests.** That test, and `c4_a_member_that_can_be_spared_asks_for_no_more_copies_while_over_f_peers_owe_one`.

**Still open among more members.** Among ten, on the same link, the join ended in none of three seeds, and `e14_so_does_one_of_ten` is marked. In a trace, state got under 1 MB in 20 s.
The joiner still follows the chain, whose blocks are larger there, and asks about ten times a second for descriptions, which are hedged as the chain's replies were. Neither is tried yet: to bound those in the same way, and to let the chain rest during a join. The second would make a joiner slow to return if it is suddenly needed.
The window of parts also still collapses in the model at 3 MiB/s.
