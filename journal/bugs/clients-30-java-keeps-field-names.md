# clients-30: Java kept a liar's field names for good

**How it showed.** After 17 answers with long field names, the heap held 537 MiB, although the answers had been dropped.

**Cause.** Jackson keeps thousands of names, of up to 50,000 characters, in a table that all parsing shares.

**Fix.** A name may have 256 characters. The same answers now leave 6 MiB.

**Test.** `anAnswerIsNotParsedIfThatWouldFillTheMemory` has such a name. It does not measure the heap.

**Cost.** None.
