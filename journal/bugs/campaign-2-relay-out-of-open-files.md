# campaign-2: the lab's relay ran out of open files

**How it showed.** `leaders-equivocate` with 100 validators ended after 78 s with `relay-80 has ended: Too many open files`, at a limit of 20,000.

**Cause, in part.** A relay process served 16 validators, and its comment counted 8,000 sockets. That is the mean. The older of two peers dials, so
validators 80 to 95 are called most, and their relay needs about 11,600 sockets when nothing is wrong. That is the one that ended.

The other 8,400 are not explained. Twins are not the cause: with 12 validators on one core, the relay had 719 open files before the twins and 713 to 733 with them.
Our guess is that connections were dialled again while the old ones still held bytes for a starved reader. We did not see that with 12.

**Fix.** A process now serves 8 validators, so it needs at most 6,400 sockets and has room for three times as many. A run of 100 has 13 relay processes in place of 7.

**Since then** the run of 100 has held at ba7a1b5 and at 2545af0 (`git show 57083689:results/faults/100-validators-2545af0.md`), where no relay ran out in any run. The process that plays the clients did, for [another reason](campaign-26-a-connection-for-every-seed.md).

**Forced.** Four validators with a limit of 52 open files end in the same way. By reading there was a worse way too: if the last file went to a caller's socket, the relay could not dial the callee, and closed the call in silence. A run would blame the validators for that.

**Second fix.** A relay takes a call only if its limit has room for both sockets, and 64 files besides. Otherwise it ends the run with status 2, and gives the limit and the number of calls that are open to each validator.
`scripts/campaigns/fault-campaign` puts that line in its table. Such a run has no verdict, on purpose: to drop or delay a call would be a fault that nobody planned.

**Tests.** `a_relay_without_room_for_a_call_ends_the_run_and_says_who_was_called` runs under a limit of 96, where the old relay counted nothing and went on. `a_call_has_room_for_two_sockets_until_it_ends` checks the count.

**Not known.** We still cannot say what took the other 8,400 files. If it happens again, the message will show whether one validator had them. We did not close a caller's older calls to make room, since the relay cannot tell which of them are still in use.

**Review.** The second fix explains a failure and prevents none, so the README's line is back. The command of the test with real processes ended as it expects in 30 of 30 runs, on loaded cores.
