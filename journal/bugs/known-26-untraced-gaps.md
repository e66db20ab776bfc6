# known-26: four gaps in receipts that nobody has traced

**Still open.** Runs from outside (`git show 57083689:results/promise-runs.md`) had no receipt for 18.8 s, with `/ready` silent for a minute; for 17.8 s after a bare quorum's restart; and for 10.2 s. [A hundred on one machine](../too-small-a-machine.md) had none for 10.2 s.

**Cause.** Not known. We blame starved cores, without proof. One way to silence `/ready`, a look-up of a block in the console, is mended.

**Test.** `p6_holds_when_a_bare_quorum_restarts_on_a_tenth_of_a_core` has the second gap's fault under overload, and holds since [the SDK stopped flooding busy validators](../busy-within-a-second.md). The gaps of ten seeds fell from 13 to 47 s to under 6 s.
Before that, in three seeds, the longest gaps were 2.5 to 3.3 s with a quarter of a core, 13 to 50 s with a tenth, and 41 to 82 s with a twentieth. So starvation alone can do it, as in [campaign-4](campaign-4-older-failures.md). That does not prove that it did.

**On real processes** the seed of the first gap passed later, and eight restarts like the second took at most 2.3 s without overload. Eight more, of five among seven on four busy cores, took at most 1.6 s.

**The simulated case is mended,** and its test has lost its mark. A trace showed where those hosts' CPU went: a third to the client beside the validator, and over a third to carrying and refusing its repeats.
The SDK now sends far fewer of those, and [blocks follow the quorum's delay](../one-controller.md). The four real gaps are still untraced, so the README lists them as not reproduced.
