# known-26: four gaps in receipts that nobody has traced

**Still open.** [Runs from outside](../../results/promise-runs.md) had no receipt for 18.8 s, with `/ready` silent for a minute; for 17.8 s after a bare quorum's restart; and for 10.2 s. [A hundred on one machine](../too-small-a-machine.md) had none for 10.2 s.

**Cause.** Not known. We blame starved cores, without proof. One way to silence `/ready`, a look-up of a block in the console, is mended.

**No test.** The seed of the first gap passed later, and eight restarts like the second took at most 2.3 s without overload. Eight more, of five among seven on four busy cores, took at most 1.6 s.
