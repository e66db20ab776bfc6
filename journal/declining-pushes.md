# A swamped member declines pushes

**The problem ([swamped-1](bugs/swamped-1-old-pushes-before-fresh-ones.md)).** While nobody needs it, a starved member reads its pushes ever later, until each link holds about 2 MiB that no author can withdraw. Among 100 that is 200 MB.
When a third then crash, every payment waits until it has read them.

| option | verdict |
|---|---|
| Smaller socket buffers | Not built. Setting one ends the kernel's tuning, and a far peer needs megabytes. Only the model of the sockets would change, so no simulation would test the product. |
| The writer waits for a pong after each 256 KiB | Not built. It costs about 300 more packets a second among 100, at every member and all the time. |
| A grant of nothing, which needs no new flag | Not built. At the crash, that grant would become the quorum's, and stop all authors until it was renewed. |
| **A flag in the grant (D25)** | Built. It costs nothing while nobody is swamped, and `a2ceeff6` ignores it. |

## What each part gains

Simulated, 22 validators at 150,000 a second. One host has 7% of its CPU until a third are killed, and 45% from then on. Cells give the p99 in seconds of the transfers of the next 3 s, for seeds 0 to 3.

| | p99 |
|---|--:|
| It declines once most pushes come after their commit | 7.1; 6.0; 6.2 |
| It also counts as slow | 3.3; 5.3; 5.2 |
| It declines as soon as pushes are late, unless it is needed | 3.3; 2.9; **7.9**; 2.3 |

**The flag alone did not mend this case.** After the crash, the member's wait rose to 3.5 s again. L12 had never found it slow, since its delays were too long to count, so authors named it as a checker of their whole backlog.
And it could not tell that its pushes were committed, since it learnt of commits up to 13 s late.

## What we got wrong

- The first draft also declined whenever D22 took pushes to be stuck. In `needed-lagged` among 13, that happened while they came only 60 to 90 ms late, and a test failed at 3.1 s. It now also takes a horizon without any fresh push.
  Four seeds of that case then gave 2.5, 3.0, 2.8 and 2.4 s, against 2.9, 2.5, 2.8 and 2.6 without declining.
- Among 31, with the milder fault of `needed-swamped`, the first draft changed nothing that we could tell: 2.7 and 2.9 s.

## Cost

A member that is late for a moment now misses two or three seconds of pushes, and fetches them. It turns clients away for four horizons longer, under a heavy load.
