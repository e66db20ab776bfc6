# Fewer copies, and fewer wake-ups

## The problem

Among 100 on shared hosts of 4 vCPUs (Zen 4), at 150,000 transfers a second, a validator of a2ceeff6 takes 1.5 cores. The roofline is 0.4.
In a profile of nine of those hosts, the batch lanes took 0.295 cores. Copies outside the kernel were 0.069 of that, and encryption both ways only 0.023.
Four threads receive batches, and each woke the core, a worker and the log by itself. So signatures were checked in groups of two or three batches.

## The changes

- The links open and seal TLS records themselves, in a buffer that all connections of a thread share. rustls still makes the handshake.
- A lane's threads look at their sockets at the same moments, and the last to finish wakes the core.
- The log's thread reads a batch's instructions before its sync, and not after.
