# A backlog leaves oldest first

## The problem

After every stall on real hosts the median recovered and the tail did not. In
the first full run with liars, transfers sent in one second had a median of 8 s and a p99
of 31 s, and 6.0 million transfers met 8.7 million refusals. Each refused transfer backed off by
itself, for up to 4 s, while every new one got a try at once. So the old ones lost the race again and again.

## Where to keep the queue

Only the third was built. The others were ruled out on paper.

- **At the validator,** with a longer queue after a stall. But a transfer that waits there looks to its
  client like one that was swallowed, and is then sent again elsewhere.
- **At the validator, by the age that the client states,** or by its deadline. Then it pays to lie.
- **In the SDK** (e147eca). One queue by deadline, and new transfers go behind it. No validator learns
  any age, and its own turns among clients are as they were.

That leaves how fast the queue may go. Letting it speed up wherever nothing is refused would find spare
room quickest, but a censor refuses nothing either. So a validator's rate is earned by its receipts and
lowered by its refusals. The validator's "retry after" was its queue's whole wait, which a client that
really stays away would let run dry. It is now a third of that.

[Windows](sdk-windows.md) have since replaced these rates.

Strictly oldest first would fail under a lasting overload: the head of the queue is always about to
expire. So a transfer with less than twice the usual latency left, and at least 5 s, loses its turn.
With a fixed 5 s, 1.9% of an overload with 8 s deadlines was accepted and then expired. With the measured
latency it was 47 in a million, though the signature check became faster between those two runs.

## What it gave

In the SDK's model (`cargo test -p tidewater-client --lib backlog -- --nocapture`) a stall of 4 s is
followed by room for 1.4 times the load. The slowest transfer takes 6.6 s, where the model itself allows
6.8 s to those that were in flight, and 0.2 repeats are made for each transfer.

On 16 real validators at about twelve times their capacity, old and new side by side, one run each:

| | refusals | acked | accepted and never answered |
|---|--:|--:|--:|
| before (782d5b3) | 1,711,554 | 199,403 | 46,792 |
| after | 372,704 | 246,972 | 23,867 |

[A third down](a-third-down.md) tells what else the same tail needed.

## What went wrong, and the price

At first a validator that had been struck after a stall lost its whole rate to others, which only
refused, and the backlog expired beside an idle validator. One that still brings receipts now keeps its rate.

Two later ideas made a client whose own validator swallows transfers wait a little longer in the model,
past that test's limit, and were dropped: a smaller budget for trying other validators, and not counting
the refusals of transfers that had never been held.

New transfers now wait for old ones. Ten seconds at three times capacity leave twenty seconds of work. If
their deadlines allow it the SDK gets them all through, and latency is normal only after that. A caller
who would rather shed load gives shorter deadlines.
