# A leader for each block, or a long tenure

## The problem

With one block a round, a leader must see the last block's QC before it proposes. On the reference
network that takes 140 ms at best, and a certificate waits up to that long for a block. Worse,
nobody knows for long who proposes next, so batch shares cannot usefully be sent to the leader.
The propagation floors were 892 ms at p99 for a leader each round, and 657 ms with pipelining and
shares to the leader. The target is 1,000 ms with real machines' costs on top.

## Both ways

We wrote one machine for both: a tenure of zero made every block close its round. Commit `e13e083`
is the last that we measured with both; `ef71b99` removed the first. All figures are from the
simulator on the reference network, from submit to receipt, with shares also sent to the leader:

    tidewater-lab sim --calm --wan networks/kelpline-wan.toml --tenure T \
        --validators 100 --rate 2000 --seconds 20 --seeds 0..2

| 100 validators | p50 | p99 | blocks a second | separate BLS checks a second | bytes of ordering |
|---|---|---|---|---|---|
| a leader for each block | 682 ms | 924 ms | 6.6 | 914 | 0.65 MB/s |
| 15 s tenure, pipelined | 543 ms | 723 ms | 19.3 | 151 | 0.79 MB/s |

The tenure won by 200 ms. We had expected it to cost more CPU, with three times the votes. It makes
six times fewer separate signature checks, though of as many signatures. A certificate from afar
cannot catch a leader that changes every 150 ms, so in the first design authors had to send theirs
to everyone, and each was checked alone as it came. In the second they are checked a block at a time.

What it costs: the leader alone sends every certificate to everyone, about 16 MB/s at the target,
a fifth on top of what any validator sends. And a dishonest leader is not swept away by rotation,
so validators have to watch it (see [deposing-leaders.md](deposing-leaders.md)).

## How long

A handover stalls the pipeline for one QC, and shares on their way to the old leader are wasted.
With `--validators 25 --rate 300 --seconds 65 --seeds 0`:

| tenure | every block | 2 s | 5 s | 15 s | 30 s | for ever |
|---|---|---|---|---|---|---|
| p50, ms | 615 | 461 | 459 | 459 | 459 | 459 |
| p99, ms | 825 | 628 | 604 | 576 | 567 | 561 |

We took 30 s. Rotation buys no security, since a liar names its own successor. It only spreads the
leader's extra work.

## Who

We first thought that leaders must be a function of the chain, so that all agree. Letting the
closing block name the successor needs no agreement at all: a leader may use whatever it has
measured. It uses each validator's round trip to a quorum. We worked out the propagation floor for a
fixed leader in each region to see whether that is the right measure:

| leader in | uk | ae | in | us | sg | za | mx | br |
|---|---|---|---|---|---|---|---|---|
| round trip to a quorum, ms | 140 | 184 | 205 | 205 | 219 | 220 | 219 | 307 |
| p99, ms | 655 | 657 | 661 | 685 | 689 | 705 | 726 | 786 |

It picks the best region with all up, and with a random 33 down. With the central 33 down it picks
the best for p50 but not for p99 (998 ms against 955). We left it at that.

Round trips are self-reported, so liars will claim the best. Each successor that fails at once
therefore makes leaders stay four times as long before they try another.

At first a leader tried a handover 2 s after any recovery. But a badly placed leader costs at most
130 ms, and a failed one over two seconds. Now, if the leader that failed is still answering pings,
the next stays for 32 s. With the next five of 16 leaders dragging (`--situation leaders-drag
--seconds 40 --seeds 0..100`), p99 went from 1,985 to 1,803 ms, and the longest gap in nine runs of
ten from under 2.15 s to under 1.49 s. With silent leaders p99 hardly moved (1,994 to 1,959 ms).
