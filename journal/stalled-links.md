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

## Measured with the links themselves

`crates/links/examples/stalls.rs` over the same path, without renewal and with it, side by side, three times. The figures are ms, of which 75 are the path.

| | | without | with |
|---|---|---|---|
| no loss | blocks, p50 | 86, 84, 86 | 80, 80, 80 |
| | p99 | 331, 337, 321 | **91, 91, 91** |
| | batches, p50 | 85, 85, 84 | 78, 78, 78 |
| | p99 | 326, 187, 324 | **86, 86, 85** |
| 1% loss | blocks, p50 | 135, 133, 132 | 82, 82, 82 |
| | p99 | 503, 489, 497 | **306, 306, 306** |
| | batches, p50 | 189, 190, 195 | 151, 152, 151 |
| | p99 | 649, 4,846, 641 | **417, 373, 359** |
| more than a router of 64 Mbit/s passes | batches, p99 | 8,347, 9,741, 10,732 | 9,356, 8,635, 10,043 |
| | blocks, p99 | 5,772, 5,863, 6,666 | 6,292, 7,046, 18,841 |
| | packets sent again, thousands | 37, 26, 37 | 42, 55, 43 |

The last rows looked like harm, so we made a path that had seemed full wait for four prompt pings in a row (7321369e, removed in the next commit).
That sent 50, 52 and 42 thousand packets again. Then three more runs without any renewal sent 41, 43 and 53, with a p99 for blocks of up to 14.7 s.
So a full path is chaotic either way. These runs cannot rule out a fifth more repeats there.

## Not built

- **A second connection for each small message** hides nearly every loss of a vote, but doubles the control lane's cost, and a quorum already hides the
  6% of votes that are late. It does less for blocks, and batches would need twice the bandwidth.
- **Fewer wake-ups and system calls.** Frames that wait together [already share them](peer-links.md), and statements remove most small messages. We tried nothing more.

Under 1% loss a third of the batches lose a packet, and each of those waits one more round trip. Only repair from a near peer or forward error correction can end that.

## For real hosts to answer

With a third down, how much of the 300 to 550 ms that our model blames on stalls is gone? What does 1% loss now add to p99?
And do pings come back promptly enough on a busy host, or does BBR go on probing there?
