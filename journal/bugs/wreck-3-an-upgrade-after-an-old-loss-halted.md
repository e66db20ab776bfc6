# wreck-3: an upgrade after an old loss halted

**Found by** a test of the loss block from outside, on real processes. That change had caused it.

**How it showed.** The earlier release had accepted a loss, and its epoch went on (G14). The second member's upgrade halted the network, and the third made a loss block that the old member could not follow.

**Cause.** Any record of a loss in version 6 or 7 called for a loss block, whichever release had written it.

**Fix.** Only a record with the signer's time does, which no earlier release wrote. The others end by declarations, as before. So the bar on claims, which we had deleted, is back.

**Test.** None in the suite, since only an earlier release writes such a record. The script that found it passes with the real one.

**Cost.** Such a loss is not counted.
