# epochs-64: in Rust, a call from outside the runtime skipped the comparison

**How it showed.** [epochs-61](epochs-61-a-handover-between-refreshes.md) had left it. If `Client::validators` was the first call after a handover, on a thread without a Tokio runtime, the outgoing members were never asked.

**Fix.** They are asked on the runtime on which the client was made.

**Test.** `k6_handovers_are_compared_if_the_committee_is_replaced_outside_the_runtime` failed before.
