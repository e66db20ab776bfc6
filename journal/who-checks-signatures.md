# Who checks the client signatures

## The problem

A client signature costs 7.1 µs in a batch of 150 ([signatures](signatures.md)). If everyone checks
every one, that is 1.07 of a validator's two cores at the target. All that the promises need is one
honest checker behind each certificate, so f+1 checkers among its signers.

## The options

1. **Everyone checks.** The baseline, c792eae.
2. **2f+1 named by the batch's digest**, the author among them (6dbc524). Any quorum holds f+1 of
   them, so nothing else changes. On 100 real validators Ed25519 was still 30% of all CPU, the
   largest single item, and the validators on the busiest hosts fell seconds behind.
3. **The author names them** (b72579b). The header lists who is excused, and a certificate is valid
   only with f+1 signers who are not. A batch can now fail to be certified although a quorum has
   signed it, so the author has to notice and make another.

The digest could have named fewer too. But a random 45 include far, slow and dead validators, and
the author knows who those are. Since validity demands f+1 checkers, its choice needs no trust. We
did not build the random one.

## The numbers

In the simulator, 100 validators on the reference network, seed 0, 6 s. The rows were made at
b72579b by changing `NEEDED_FOR_EACH_SPARE`, and by always excusing only f for the first.

    tidewater-lab sim --validators 100 --seeds 0 --calm --rate 2000 --seconds 6
    tidewater-lab sim --validators 100 --seeds 0 --faults faults/loss.toml --rate 1500 --seconds 6

| checkers | checks a validator, a second | p50 / p99 ms | with 1% loss |
|---|---|---|---|
| 67 | 1,171 | 559 / 794 | 572 / 840 |
| 45 | 794 | 560 / 800 | 575 / 903 |
| **40** | 709 | 562 / 801 | 581 / 930 |
| 34 | 606 | 567 / 811 | 669 / 1,061 |

With 40 the checks fall by 39% for 7 ms, or 90 ms under loss, where the target allows 300 more. By
the table of costs that is 0.29 core at the target; the simulator does not measure CPU. At 16
validators (7 checkers) they fell by 39% and at 4 (2 checkers) by 49%, with no change in latency.
Without spares, one lost packet at any checker delays the batch, and the median shows it.

The price is paid when checkers die. With 33 crashing at once, what was in flight is batched twice.
In a 9 s run p99 was about the same (3.9 s, set by clients that had sent to the dead), but p90 went
from 0.9 to 2.3 s. The author then excuses only f for one batch lifetime, so liars can cause that at
most twice a minute.

## Wrong guesses

We blamed the 90 ms under loss on the named set drifting outward, since it was drawn from a
certificate's signers and those include latecomers. Drawing from the first quorum instead changed
p99 from 943 to 930 ms. We kept it, and have no tested explanation for the rest.

Replacing stuck batches sooner (all at once, when the first is noticed) did not move that p90 either.

## Not done

Storing a batch while it is being checked would hide the shorter of the two. But "on my disk" could
then no longer mean "checked, excused or certified", which is what lets a restarted validator sign
again without reading anything back.
