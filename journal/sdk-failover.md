# When the SDK sends a transfer again

## The problem

A third of the validators may swallow what they are given, so a client must try elsewhere, and
within a second or two if the tail is to stay under 3 s. But a repeat that was not needed is copied
to all 100 validators, and the moments when every answer is late (a partition, overload) are just
the moments when the network can least afford it. From one client's seat the two look the same.

We wrote the decision as a state machine without I/O, and ran it against imaginary validators in
virtual time: `cargo test -p tidewater-client --lib -- --nocapture`. There are 100 of them, a
transfer takes 500 to 800 ms, and the 33 that turn bad are the 33 that the client likes best.

## The options

The fixed timeouts were a one-line experiment in `Track::judge` (at 087f245), with the same choice of
where to go next. The p99 is over the 40 s after the fault, the median of 10 seeds.

| send again | p99, 33 censor | p99, 33 silent | repeats a transfer, 15 s stall | repeats a transfer, all take 3 to 4.5 s |
|---|---|---|---|---|
| after 1.2 s | 1,959 ms | 1,767 ms | 3.2 | 2.2 |
| after 5 s | 5,797 ms | 5,782 ms | 0.64 | 0 |
| **when overtaken** | 2,520 ms | 1,675 ms | 0.0017 | 0.0005 |

No timeout is good in both halves of the table. Overtaking is: a transfer is sent again when one
that was sent after it has come back, which shows that the network moves. TCP's RACK reasons the
same way. While nothing comes back, four probes go elsewhere every 1.2 s. They are the *youngest*
transfers, so whichever copy of one commits, it has overtaken the rest, and we need not know which
copy it was. The price is one extra commit's wait when the validator really is bad.

On real processes, 4 validators at 150,000 a second on a machine too busy to carry it (p50 2.0 s,
382,177 refusals) saw 102 failovers in 1,498,919 transfers, and all were acked.

## What we got wrong

The first version (5e50aa1) failed three of its first twelve tests.

- It trusted whoever *delivered* a receipt. A censor delivers the receipts that others earn.
- It failed over in order of preference. With a bad neighbourhood, that took longer than the deadline.
  Scattering at random looks wasteful, but finds the good validators in one round.
- It probed for each validator separately. In a stall the probes made more queues to probe: 8%
  repeats. One budget for the whole client gave 6.8%, so that was not the main cause. The rest was
  ordinary reordering just before the stall, which passed for overtaking.
- Then a validator that drops a tenth passed its one trial nine times in ten, won the traffic back,
  and kept p99 at 2.4 s. It now takes 32 trials in a row: p99 799 ms from 10 s on.

Then real processes found what the model had not been asked. After a spell of 2 s latency, a client
whose two nearest validators froze got no receipt for 14 s. Putting that story into the model gave a
p99 of 5.9 s, and pulling on it brought out four more faults:

- Probes went to the substitute, on the strength of a proof from before the freeze. They now go to
  validators drawn at random, and a failure voids every proof but the newest.
- In a slow spell every transfer is late and overtaken, so that evidence was already in hand when the
  trouble began. No probe was sent, and a stall after a slow spell repeated 19% of all transfers.
- One receipt made a substitute, so three lossy ones in a row could cost 10 s. Four now share the
  traffic for 6 s, and the bad ones show at the same time.
- When the load ended, nothing could overtake the last stragglers, and they left four at a time. We
  saw that only on running 100 more seeds than the tests do: 28 s for the worst.

That story now has a p99 of 3.3 s. Over 110 seeds, the p99 after the fault is 2,458 ms with 33 censors
and 1,651 ms with 33 silent, in the median, and 2,701 ms at worst.

## Telling dead from stalled

On 50 hosts, a third of which lost power, overtaking was not enough. The leader died too, so nothing
could overtake anything until the network moved again. And in the backlog that followed, every live
validator said "busy" and the dead ones did not, so retries went to the dead.

The SDK now asks for a validator's status when its receipts stop, and for the others' while transfers
look for a home. One that does not answer while others do is left at once. We considered asking
others how far the log has come instead, but blocks keep coming in a network that is merely congested.

Sixteen processes on the reference network at 3,000 a second, with validators 5 to 9 paused from second
7 for 10 s. One run each, side by side, and other changes lie between the two commits:

| | p99 | sent again |
|---|---|---|
| before (782d5b3) | 3,430 ms | 3,958 |
| with check-ups (84fe299) | 2,619 ms | 1,265 |

With those five censoring instead, which check-ups cannot show, p99 was 2,898 ms before and 3,252 after.
The second run had one more failed round, and a few refusals. We did not find out why.

**Our first version (e201a4a) still fed the dead.** It held a transfer back only for a busy validator that
had earned this client a receipt, and a client that has just lost its own has none such. The hosts showed
it, and a model with one client could not. With 31 clients sharing the validators' queues, those of the
dead had a p99 of 9.0 s against the others' 3.6 s, and sent 10,000 transfers again. With the fix
(87e57a3) it was 3.6 s against 2.5 s, and 1,400. `cargo test -p tidewater-client --lib fleet -- --nocapture`
runs that story with 16.

Liars that answer check-ups and swallow transfers attract a backlog in the same way. In that story the
worst p99 was 8.7 s. It is now 6.0 s, which only just meets the test's limit. While others are busy, a validator that has earned
nothing gets 16 transfers: with 64 too many met a second liar, and with 8 the clients of dead
validators got too little room. A probe that is refused is replaced at once.

Two things failed. Giving up a validator that is far behind after half the silence made that story
worse (8.5 s). And sending one transfer in twenty to find more substitutes gained nothing in it.

## What was left

Where a transfer goes has [since been redone](sdk-windows.md). Overtaking, probes and check-ups remain.

A client that leaves a censor has only the few substitutes that its probes found, where one that leaves
a dead or forging validator has twelve. The Python SDK has no check-ups.

The unluckiest single transfer in those 110 seeds takes 8.8 s, since a random attempt meets another
bad validator one time in three. In 4 of them, validators that drop a tenth were still spoiling the
p99 after 10 s.

Refused transfers are retried until their deadline, so after a long
overload the client's own backlog keeps the validators' queues full until it is through.
[It leaves oldest first](backlog.md).
