# members-6: `governance wait` called an unsigned withdrawal "in force"

**Found** by a test of the members' tools from outside.

**How it showed.** An admission took effect, and a later amendment passed. `wait` on the admission's withdrawal, which nobody had signed, exited with 0.

**Cause.** It asked only whether the number was used and nothing was pending.

**Fix.** The last amendment in force must also still be the one that the withdrawal names.

**Test.** `a_withdrawal_is_not_in_force_because_a_later_amendment_has_its_number`.

**Cost.** None.
