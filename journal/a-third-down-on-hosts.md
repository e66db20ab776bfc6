# A third down, on real hosts

## The question

The new flow control and the rules for a slow member were made in the simulator, whose starved hosts were fitted to one real run. One machine cannot show what they do, since its validators share their cores and have no tunnels.
Do they carry 150,000 transfers a second on real shared hosts with a bare quorum, where 5a038357 does not? If not, which stage takes the time?
