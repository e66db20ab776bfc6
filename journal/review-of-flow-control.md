# A review of flow control

We read [credit](credit.md), [the scheduler](one-scheduler.md) and [the SDKs' pressure](pressure-in-the-sdks.md) as 33 liars would. We found no way to lose a transfer or get a wrong answer.
The tests below are in `dissemination/tests/scripts/grants.rs`.

## Findings

**One liar's parcels took most of an honest author's window.** A helper took a parcel of 1 MiB with one byte to spare. It then waited for over a period, and so all the helper's own clients heard "busy".
Small parcels won the race for each freed part of the window, since a client that is refused stays away. The limit of two thirds was on the rate cap only, which does not bind under overload.
Now a parcel must fit, and parcels fill at most two thirds of the window. None is checked while our own work queues, since no grant covers that check.

| transfers in each of the liar's parcels | 10 | 50 | 2,000 |
|---|--:|--:|--:|
| what the helper's client got, before | 78% | 39% | 12% |
| now | 97% | 97% | 100% |

The cost: a helper near the end of its window declines sooner. We did not measure that on hosts, nor the two rules apart.

**A validator that lagged stopped reading honest authors.** D20 counted committed batches towards its pause. The validator then had to fetch them, and the pushes that it had held up came late, which counted as queueing again.
On real hosts, 9% of all bytes were fetched. Only uncommitted batches count now. We first meant to take committed ones out of the queue for checks, but their places there bound the memory behind a stuck disk.

**A difference between clocks counted as queueing.** A push was late by its date against our clock, with a margin far under the skew that genesis allows.
So f liars and one honest slow clock kept every validator "queueing" for good, and a clock that was ahead did the same to its owner. A push is now compared with its author's quickest, as LEDBAT does.

**A wrong guess.** We thought that a leader could inflate the capacity by ordering a batch many times. V3 forbids that.

## Goodput under overload

One pair of runs had acked 21,500 a second of 30,000, and 12,800 of 150,000. We could not repeat that. Four validators on one vCPU of a busy host, 14 s, deadlines of 8 s; each figure is one run:

| acked a second, when offered | 20,000 | 30,000 | 150,000 | 300,000 |
|---|--:|--:|--:|--:|
| 8c7ff0e3, about as in that pair | | 17,519; 18,106 | 16,375; 18,659 | |
| with a226576a and d8df6d01 | 20,368; 18,429 | 17,965; 15,843; 17,102 | 18,564; 19,280; 20,735; 20,566 | 17,274 |

Two things explain a part of it. The workers' cost for each receipt varied from 5.1 to 6.9 µs, whatever the load, and the other threads' costs varied with it: that is the host.
And before those two commits a transfer waited about 1.2 s at the door, and some were taken that had no time left. Up to 53,000 went unanswered at 150,000 a second, against under 300 since. We did not prove that this was all.

## The tests that had been changed

- **The simulator counted every wait in the SDK as "busy",** even if the validators were only silent. Now the SDK must have heard "busy" in the last 5 s. Without any such excuse, two tests of batches-4 fail, with waits of 25 and 34 s. So its line stays in the README.
- **`a_client_with_more_than_one_author…`** went from 16 transfers to 64, but still asked for 12 refusals. It asks for three quarters again.
- **The simulator's moving of threads** stays. Linux balances by the length of a core's queue, and not by how lately a thread has run.
- The tests of the API, the largest frames, limits-22 and ordering-12 are as strict as before, or follow a rule that has changed. The lost assertion of `f2_a_large_bank…` was the preference for near validators, which is gone.
- `flood-within-cap` sends fewer and larger batches, and its test still demands that it fills its cap.
- The mark of limits-17 now passes if any of eight seeds fails, which is honest only because that bug is listed.
- We changed `d6_a_restarted_author…` ourselves. Its batch came as a parcel that no longer fits, so it now comes from a client, and both sizes are checked.

## Left open

- Accepting a connection takes no turn, and all strangers share one floor. [campaign-5](bugs/campaign-5-lookups-after-an-outage.md) was not run again with its own checker on a third of a core.
  In the lab, four validators on one whole vCPU all crashed for 20 s under floods of look-ups and new connections. No client then waited over 2 s between receipts, in one run.
- Liars can fill the four places for outsize repairs. The line is first come, first served, and a place is taken only by a whole frame, so an honest frame waits for at most one of each liar's.

Two more were [mended later](goodput.md): f liars and one honest author with a full uplink counted as queueing, and a wiped author's forgotten batches shut its window until they expired.
