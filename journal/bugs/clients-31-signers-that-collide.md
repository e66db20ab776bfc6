# clients-31: one liar froze a Python program with signers whose hashes collide

**How it showed.** A receipt or handover listed 30,000 signers, each a multiple of 2^61 - 1. Python took 10 to 19 s to refuse it, and no other thread of the program ran meanwhile.
The time grows with the square, and an answer held far more. Any member can offer a handover when it is asked for its status. In Java, such a handover took a thread for 7 s.

**Cause.** The signers went into a hash table before anybody had checked that they were validators.

**Fix.** Python checks each first. Java looks for repeats in the sorted set that it has verified. Rust reads signers into a bitmap.

**Tests.** `test_signers_whose_hashes_collide_cost_no_time`, and its namesake in Java. They limit the thread's CPU time, which a busy machine does not change much.
The Python one failed before. For Java, the 7 s were measured before the fix.

**Cost.** None.
