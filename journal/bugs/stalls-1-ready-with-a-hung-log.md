# stalls-1: a validator whose write log hung was ready and whole

**Found** by reading, in a search for waits without end.

**How it showed.** In a network of four, syncs of one member's write log were held. For the 60 s watched, it did not answer 503 on both `/ready` and `/whole`.

**Cause.** Execution does not wait for a commit's sync, and votes have files of their own. Only a refusal of the write log counted as a hindrance, and not its silence.
Such a member can sign no batch, yet it counted in a peer's turn at maintenance.

**Fix.** A write log that has not answered for 10 s is a hindrance (C11). The validator is then not whole, takes no transfers, and `/ready` says `disk:`.

**Test.** `c11_a_validator_whose_write_log_hangs_is_neither_ready_nor_whole_nor_counted_on` failed before.

**Cost.** A disk that takes over 10 s for one sync sends clients elsewhere.
