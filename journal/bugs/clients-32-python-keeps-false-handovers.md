# clients-32: Python kept a liar's false handovers

**How it showed.** Forty false handovers, each with a name of 1 MB, left 40 MB in memory. A liar could leave 1,024, of 16 MB each. And a receipt whose `leg` was text took 32 times that text's size.

**Cause.** The cache of signature checks kept the statement also when the signature was false. The leg was multiplied before its type was checked.

**Fix.** Only true signatures are cached, as in Java and Rust. The leg is checked first.

**Test.** `test_a_false_handover_or_receipt_leaves_nothing_in_memory_and_takes_little`, which failed before.

**Cost.** A false signature that comes again is checked again.
