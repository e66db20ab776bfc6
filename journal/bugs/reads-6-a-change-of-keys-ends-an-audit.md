# reads-6: a change of keys ended a running audit

**Found by** an attempt to break the fixes of what readers are told.

**How it showed.** The audit of a private validator exited with 1 and "behind" after that member had changed its keys.

**Cause.** A Rust `Validator` bound passes to the voting key that its member had when it was handed out.

**Fix.** It takes the newest known key, and the audit asks for the status before each retry, which brings the handover.

**Test.** `passes::a_validator_that_a_program_keeps_takes_its_pass_after_a_change_of_keys`.

**Cost.** None.
