# Leaders that hold a round open, or are gone

Two rules were added late. The first version of each was wrong, and was found by review and not by a test.

## A round must close (L9)

A restarted validator rejoins only two rounds later, and in one seed of 103,000 a lying leader never closed its round.

- **Cap every round's length.** Each closing stalls the pipeline for a QC, in the runs without faults too. Not built.
- **Complain some seconds after seeing a timeout.** A liar could show its timeout to everyone but the leader. Not built.
- **Tell the leader in our pongs, and complain only then.** Built (36e3c2b). The seed's validator was ready 8 s after its start.

We first asked for closing only while we held the timeout. A liar could withdraw it, wait, and show it again, which
deposed any honest leader. The request now lasts for the round (4a7e920).

## Patience with a dead leader (L4)

One recovery on starved machines took 10.5 s, just after a freeze. We think that waits stretched by the freeze had no
new measurements to shrink them, but 400 simulated seeds of the same steps took 2.9 s at most.

Letting measurements fade with time, or counting overlapping ones once, would also shorten the waits of machines that
really are slow, so we built neither. A leader that answers no pings now gets at most 2.25 s, which took a script with
stale waits from 7.2 to 5.7 s. At first that also deposed a slow leader whose pongs were lost while it went on
proposing, so it must have stopped proposing too (ddbb190). A review of that line found that it set no alarm, so it could
take effect a ping late.

That left the lottery's window stretched, and a silent leader that answers pings. So we did go back to the measurements (2088636). Those that
*end together* count once, which a slow machine's do not. And when none has come for 2 s, the validator makes one.

| scripts in `patience.rs` | before | after |
|---|---|---|
| starved, then three leaders die | 5.7 s | 3.8 s |
| starved, then the leader falls silent | 6.1 s | 3.0 s |
| frozen for 1.5 s, then three leaders die | 2.2 s | 1.6 s |

The first probe was an empty job. A review showed that on a slow CPU with a free worker it comes back at once, the waits collapse, and
nothing is ordered again. Our scripts had hidden that by making every job slow. It now verifies real proofs (74df391).
