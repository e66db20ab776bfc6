# promises-7: the admin port is no longer read-only

**How it showed.** In the check of the promises. Q92 says that the admin port only reads, but a request for `/safe-to-stop` takes the turn at maintenance. A monitor that asks holds up other operators for up to 90 s each time.

**Cause.** It came with the fix for [limits-10](limits-10-two-operators-both-safe.md). Two operators who ask at once must get different answers, so the first question has to leave a trace.

**What failed.** We tried a `GET` that only reads, beside a `POST` that takes the turn. Two operators were then both told "safe" again, and the `POST` still changed something.

We then built a rule that takes the turn only if the page was also asked in the last 5 s. The guide's loop asks every second, and most monitors far less often.
On four real nodes, a monitor that asked every 6 s took no turn, the operator of another node had its turn at the second question, and the tests of C10 passed.
But the test below still failed, since its monitor asks as often as an operator does. And an operator's script that asks every 10 s would never be told "safe". So we took it out.

**Why both cannot hold.** Take four validators, and two runs. In both, somebody sends `GET /safe-to-stop` to validator 0 and is told "safe", and then an operator asks validator 1.
In the first run that somebody is a monitor. In the second it is an operator, who will wipe validator 0 within the minute. Until then every validator sees the same bytes at the same times in both runs, so validator 1 gives the same answer in both.
This bug asks for "safe" in the first run, and limits-10 forbids it in the second. So whoever is told "safe" must hold up the others. Only two ways are left:

- A plain `GET` is never told "safe", unless a `POST` or a command has taken the turn. A script that polls as the guide says would then wait for ever.
- Turns go round by the clock, f members at a time, whether anybody asks or not. A monitor then changes nothing, but only because all are always held up: four groups with 90 s each make an operator wait for up to 5 minutes.
  The history would also depend on the members' clocks.

**The fix** is the first way. Only a `POST` takes a turn, and a `GET` always answers 503, "not safe", and what to send instead. An old script prints that line and waits, which costs time and no history.
We did not choose 405, because the old guide named only 200 and 503, and a script might go on at anything but 503. Nor does a `GET` say "safe" during a turn: the minute to stop counts from the last
answer, so each "safe" must be synced, and the `GET` would write again.

**Test.** `a_monitor_that_only_reads_the_admin_port_holds_up_no_other_member`.
