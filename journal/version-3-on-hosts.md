# Version 3 on 100 hosts

## The questions

One machine of 32 cores cannot carry 100 validators at the target rate, and the simulator only models the costs that we know of.

1. With statements, credit and rolling checkpoints, what are the waits and the CPU at 150,000 a second, in turn with 0ee91255?
2. Do the default parameters carry 300,000 a second on four vCPUs? If not, which thread or device stops them?

Both depend on the number of validators, so they need all 100.

After the first run, a third: which of history's reads, the horizon and patience, the batch interval and the hints make it so much slower than 0ee91255?
