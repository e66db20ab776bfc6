# Batch shares to the author only, or to the leader too

## The problem

A share went to the batch's author, and the certificate from there to the leader. On the reference
network that detour is a whole extra crossing, which the latency model put at about 100 ms.

## The options

Sending every share to the leader as well (2a92b11) gives it 100,000 shares a second. Three things
keep that bearable: signatures are not compressed ([signatures](signatures.md)), a validator sends
its shares ten times in a batch interval and not one by one, and full tallies that wait for a worker
are verified together. The leader would have had to verify each author's certificate anyway, and
now finds that it already has one.

The author still assembles its own certificate. That is ten a second, and it means that nothing
depends on the short cut: around a change of leader, shares may go to the wrong validator.

## The numbers

In the simulator at b72579b, with 2f+1 checkers, and with the call to `set_leader` disabled for the
first row:

    tidewater-lab sim --validators 100 --seeds 0 --calm --rate 2000 --seconds 6

| shares go to | p50 / p99 ms | with 1% loss | sent by a validator |
|---|---|---|---|
| the author | 659 / 906 | 668 / 1,037 | 2.11 MB/s |
| **the author and the leader** | 559 / 794 | 572 / 840 | 2.26 MB/s |

It saves 100 ms at the median and 112 ms at p99, for 0.15 MB/s at this load.

We first sent shares to the next leader too, so that a hand-over would lose nothing. With a tenure
of many seconds that would double the cost to help a few batches, and it was removed before it was
ever measured.
