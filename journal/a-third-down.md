# Losing a third of the validators at once

## Where the gap went

The first report of the power-loss row gave a gap of 3.9 s between receipts, and we set out to shorten
the change of leader. But its timeline has receipts in every second up to 38, and then one at 42: the
gap was the wait for the last stragglers, and most likely [the SDK's](sdk-failover.md#telling-dead-from-stalled) doing.

Replacing the leader takes about 1.8 s on the hosts. In the simulator, with validators 34 to 66 of 100
losing power, the recovery round begins 1.1 s after the last block: 750 ms of patience, and a hop each for
complaints and timeouts. The lottery's window takes 350 ms more, and then come the votes.

We could have halved the patience with a leader that is entirely silent, for a fifth of the stall. We did
not, because shared hosts pause for that long, and deposing an honest leader under load is
[the loop that collapsed the network](real-hosts.md#with-faults).

## What we changed instead

**The return was a second outage.** That run had two failed rounds, and a dip six seconds after the
validators came back. Sixteen processes on a busy machine also lost a round at the return. The likely cause: those who
start give up the current round, and their f timeouts and one honest complaint made f+1. The two are now counted apart
(L4). This does not make a return free: with the machine at a load average of 100, rounds still failed.
With the machine to itself none did, before or after.

**Excuses were wasted on the dead.** After a batch has lost its checkers, its author excuses only f
validators for 30 s (D8). It chose them among all 99, so about 45 of the 67 that were left checked each
signature, just when the slowest of them set the pace. It now excuses the living, and 34 check. Those
are counts. We have not measured the CPU that it saves by itself.
