# leaders-1: a planned stop of the leader cost an election

**How it showed.** In the simulator, restarting four validators in turn caused three elections. Among 31, stopping the leader stalled receipts for 1.2 s.

**Cause.** SIGTERM ended the process at once. To peers that is a crash: they wait for a timeout, and then elect. Clients had to send again all that the validator had accepted.

**Fix.** A validator that has a turn or is stopping makes no claim (L3). So it passes the lead on, and nobody names it. From SIGTERM on it also refuses new transfers and parcels, and stays until its clients have their receipts (C12).

Peers learn of a claim only by their pings, and a leader would name a member that has just gone. So a stop takes a ping interval and two round trips, even if the validator does not lead.
A message that announces the stop would save that second, and would need a new protocol version. The least stay still holds, or liars would get the lead more often.

| | stall, s | worst second's p99, s |
|---|---|---|
| 31 simulated hosts at 150,000 a second, the leader stops: before | 1.22, 1.25, 1.23 | 1.85, 1.89, 1.83 |
| now | 0.21, 0.21, 0.21 | 0.84, 0.77, 0.78 |
| 31 real processes at 30,000 a second, the leader and its next two successors stop: before | 1.35, 1.34, 1.34 | 1.99, 2.02, 2.08 |
| now | 0.16, 0.17, 0.22 | 0.80, 0.84, 0.79 |

**Tests.** `l3_no_round_fails_while_all_validators_are_restarted`, the last four of ordering's `slow_leaders.rs`, and the node's `stopping.rs`.

**Cost.** A stop takes 1 to 2 s longer, and 4 s if the lead cannot move or no quorum is left. A leader with a long least stay still costs an election.

**What misled us.** Our first waves on a starved machine stalled for 4 s each. A start took 6 s there, so two waves overlapped, and more than f were away. The lab's waves keep to the clock, and operators must wait for `/ready`.
