# limits-17: a transfer that was repeated early was carried several times

**How it showed.** In a glut, clients that repeat a transfer at another validator after 1.5 s had it sealed by both. Only 85% of the caps went to distinct transfers, where 90% must.
`glut` had passed only because its clients had been changed to wait 10 s.

**Cause.** An author never looked at what other authors carried.

**Fix.** D22. A busy author drops from its queue what the executor has just logged. After a repeat it also lists its peers' batches, and sets a transfer that it finds there aside for 2 s.
Only the log makes it drop a transfer. So a liar can delay one by 2 s at each validator that is busy, but cannot keep it out, and changes no answer. `glut` has its impatient clients again.

| `glut` with the caps of a hundred, 60 s, seed 0: distinct transfers over the caps | 7 validators | 31 |
|---|--:|--:|
| before | 0.86 | 0.85 |
| drop what is in the log | 0.86 | |
| and set aside what is in a peer's batch | 0.89 | |
| and room for one more transfer in the queue | 0.94 | 0.96 |

Eight seeds of seven validators gave 0.91 to 0.96, and 100 validators gave 0.96. We did not repeat the whole ten minutes. Patient clients get 1.02.

**What we guessed wrong.** The log alone comes too late: the two copies are sealed within one commit of each other.
With the second row, under 2% of what was sealed was a repeat. The rest of the loss is caps that go unused. We think that this is because these clients shun a slow validator for 5 s.
A shorter queue did not help. A queue that was longer by a whole usual queue did, but cost `overload` 4% of its goodput, so the room is one transfer.

**Tests.** `p5_clients_that_repeat_themselves_early…` has lost its mark. `repeats::d22_…` fail without the rule, and each without the part that it names. The planted bug is `set-aside-again-and-again`.

**Cost.** The executor passes each block's ids to the core, 32 bytes for each transfer. An author that has refused a client in the last 10 s looks each of them up.
After a repeat it also hashes every transfer in its peers' batches, and keeps up to 10 MB of ids, which the memory plan does not count. A liar can bring that about by copying its batches.
The simulator charges no CPU for any of this, and we did not measure it on real processes. Parcels are not sifted, because their senders wait to see them in the helper's batch.
