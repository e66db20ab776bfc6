# Links that stall every ten seconds

## The problem

With a third of the validators down, every step waits for the slowest of 66 links. Every ten seconds BBR shrinks a connection's window to
four packets for 200 ms and a round trip, to measure the bare path. Some link is nearly always at it. CUBIC has no such probe, but
[cannot carry the load under loss](congestion-control.md).

## The options

Plain TCP between two network namespaces, 150 ms apart (`wirefilter -d 75`, since this kernel has no netem), with 1,500-byte packets.
Two connections for each cell, 32 s, all at once, one run. The figures are p50 / p99 in ms beyond the path's own delay.

| | BBR | CUBIC | BBR, renewed every 8 s | renewed, and sent on two connections |
|---|--:|--:|--:|--:|
| 200 bytes every 25 ms | 0 / 9 | 0 / 4 | 0 / 4 | 0 / 4 |
| 20 kB every 80 ms, as blocks | 11 / 198 | 9 / 14 | 5 / 15 | 5 / 15 |
| 60 kB every 80 ms, as batches | 8 / 240 | 6 / 10 | 3 / 11 | |
| with 1% loss: 200 bytes | 0 / 192 | 0 / 192 | 0 / 191 | 0 / 4 |
| 20 kB | 28 / 296 | 11,511 / 21,574 | 13 / 219 | 6 / 155 |
| 60 kB | 75 / 533 | 19,277 / 30,492 | 80 / 233 | |

To *renew* BBR is to switch the socket to Reno and back. The kernel keeps the window, and starts BBR's ten seconds again. It needs no privilege.

**CUBIC for the control lane alone** was our first idea, and the fifth row refutes it: a leader's blocks are too much for it under loss.
Small messages hardly stall anyway, since four packets a round trip nearly carry them.

**Renewing blindly harms a full path,** because a fresh BBR probes for bandwidth again. Eight batch connections offered 50 Mbit/s to a router with a 100 ms queue:

| the router passes | | BBR | renewed every 8 s |
|---|---|--:|--:|
| 58 Mbit/s | batches, p50 / p99 ms | 16 / 273 | 12 / 21 |
| 48 Mbit/s | batches | 784 / 7,431 | 1,356 / 8,585 |
| | small messages beside them | 105 / 562 | 129 / 847 |
| | packets sent again | 33,401 | 56,481 |

The probe exists to drain a queue. So the links first send a ping on that connection, and renew only if it comes back about as fast as any has.
Otherwise BBR goes on as it always did. That costs a busy connection one ping in six seconds, and an idle one nothing.
