# One bound on memory

## The problem

Every queue had a bound, but they were some twenty constants in six crates, and nobody had added them up.
The two runs that should show flat memory at 100 validators had never finished.

## A sum, and not a governor

A validator could watch its own resident memory and refuse work near the limit. But the allocator keeps
what was freed, and most of the memory is not the clients' doing, so the door might shut and stay shut.
We did not build that. The setting instead scales the limits until their worst case fits
([the guide](../docs/sizing.md#memory) has the table).

The sum surprised us. At 100 validators it is 7.2 GiB at full size and 4.6 GiB at least, where real hosts
have measured 1.4 to 1.9. Two things cannot be cut by one validator: 1.2 GB of ids, if everyone sends at
the cap with the longest deadline, and 21 MiB for each liar, who may begin the largest frame on every lane.
So the bound is true but loose, and a run that stays under it shows little. That is why the flood runs also
judge whether memory is flat. The default changes no limit, so that no measured figure depends on this.

## Why the long runs never finished

It was the simulator's disks, and no leak. Under `glut` each of 100 disks grew by 330 KB a second, which
is 20 GB in ten minutes, and all hold the same batches and blocks. Whole files or pages could not be
shared, because each validator writes in its own order, between its own checksums. So a closed segment
is now kept as pointers into earlier files, wherever 128 bytes or more repeat.

The first version saved less than we expected. Simulated memos are zeros, and pointers to other zeros
cut every transfer into pieces. Reading 100 logs back one after the other, each with 190,000 batches of one
transfer, would also have taken about as long as the run, so long logs are read six at a time.

`flood` then took 8 minutes and 2 GB, and `glut`, when it was at last left to finish, 54 minutes and 12 GB.
The results (`git show 57083689:results/memory/README.md`) have the runs.

Two things in its profile were not simulation. Packing took up to 15%, and now has a thread of its own. A fifth or more was the kernel
clearing pages: a hundred snapshots are written and dropped together every ten seconds, and the allocator gave their memory back in between. The
campaign now tells it not to. With a hash map for the batches that a validator holds, a one-minute glut went from 327 CPU seconds to 221, and from 3.2 to
3.7 GB, in one pair of runs side by side on a busy machine. The rest is spread thin over 800,000 events for each simulated second. Running the
validators of one tick in parallel might give three times the speed. We did not try: the watchers look at a disk at the very moment that a message leaves.

## Why a glut acks two thirds

We feared that authors left a third of their caps unused. They do not. In one minute at 100 validators, 99% of the caps was ordered, 83% was distinct
transfers, and 64% was acked.

Shrunk by 1,024, one transfer takes 310 ms of a cap, so a queue of two or three takes a receipt past the 1.5 s that a simulated client waits. The client then
sends the transfer elsewhere. If it is accepted there, it is ordered twice. If it is refused, this situation's clients give up, and it counts as
refused although its receipt is on the way. `overload` is shrunk by 128, and judges the receipts: it gave 96% with 16 validators.

Our first check on this demanded 90% in distinct transfers. It failed at once with 87%, since we had expected the refusals and not the repeats.
We then counted what was ordered, and next allowed for the clients' repeats. Two reviews found both weaker, since a slower network
would provoke more repeats and score the same. The first check is back, and this situation's clients now wait 10 s before they repeat themselves.
