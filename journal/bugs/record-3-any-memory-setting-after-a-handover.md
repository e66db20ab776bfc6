# record-3: after a handover, a validator started with any memory setting

**Found** by a check of the promises from outside.

**How it showed.** After another member's change of keys, a validator with `memory_mib = 50` logged an error and said `ready`. It needed 14,781.

**Cause.** A member that an amendment went without [must still start](epochs-6-ready-without-the-memory.md). For its sake the check was skipped after every handover, and with `trusted_handovers`.

**Fix.** The setting must fit genesis or the newest configuration, which may come from that file.

**Test.** `too_little_memory_is_refused_after_a_handover_too_and_with_trusted_handovers`.

**Cost.** A member whose setting fits only an epoch in between must raise it before its next start. What is left is in [known-36](known-36-memory-beyond-the-bound.md).
