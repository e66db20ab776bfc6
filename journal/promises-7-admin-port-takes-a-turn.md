# promises-7: the admin port is no longer read-only

**How it showed.** In the check of the promises. Q92 says that the admin port only reads, but a request for `/safe-to-stop` takes the turn at maintenance. A monitor that asks holds up other operators for up to 90 s each time.

**Cause.** It came with the fix for [limits-10](limits-10-two-operators-both-safe.md). Two operators who ask at once must get different answers, so the first question has to leave a trace.

**Still open.** We tried a `GET` that only reads, beside a `POST` that takes the turn. Two operators were then both told "safe" again, and the `POST` still changed something.
We did not build the two other ways that we see:

- A command on the machine takes the turn, and the page only reports it. A script that just asks the page would then wait for ever.
- Turns go round by the clock, which needs no trace. With 100 members and 90 s each, an operator would wait up to two and a half hours.

The fix for limits-10 stays, because that bug could lose history, and this one only delays maintenance.

**Test.** `a_monitor_that_only_reads_the_admin_port_holds_up_no_other_member`, which is expected to fail.
