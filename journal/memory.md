# One bound on memory

## The problem

Every queue had a bound, but they were some twenty constants in six crates, and nobody had added them up.
The two runs that should show flat memory at 100 validators had never finished.

## A sum, and not a governor

A validator could watch its own resident memory and refuse work near the limit. But the allocator keeps
what was freed, and most of the memory is not the clients' doing, so the door might shut and stay shut.
We did not build that. The setting instead scales the limits until their worst case fits
([the guide](../docs/operations.md#memory) has the table).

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

`flood` now takes 8 minutes and 2 GB. `glut` still grows by 19 MB a simulated second, where we can account for
about 12: indexes, pointers and the clients' record. [The results](../results/memory) have the runs.
