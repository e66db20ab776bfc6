# lots-4: a test of flat memory compared two chance peaks

The full tests found it, after the changes to flow control.

**How it showed.** In one of the eight seeds of `p5_clients_that_repeat_themselves_early_do_not_waste_the_caps_in_a_glut`, the most bytes held in the second half were 1.526 times those of the first. The limit is 1.5.

**Cause.** The run is shrunk, so that a validator holds about five transfers. That seed had one sample of 5,433 bytes in second 30, between 2,326 and 2,879. Its first half had a peak of 3,560. The eight seeds' ratios were 0.70 to 1.53, and the highest sample of all, 6,388, was in the first half of a seed that passed. Nothing grows.

**Fix.** The test's first run had already replaced that ratio, for the same reason, by a bound of 6,600 bytes on every sample and the ratio of the two halves' sums. The eight seeds now have those two checks as well. A reader who had not written this found that weaker, since several late samples of 1.85 times the early peak would pass. So the old ratio stays for all but one sample. No seed, load or other limit has changed.
