# clients-52: `evidence verify` ignored `--trust-handover`

**How it showed.** In review of [epochs-36](epochs-36-forged-past.md). With a hash that no saved handover has, the command still said "proven".
So a forged chain in the saved file could give an honest member's name to the forger's key, although the user had named a true handover.

**Cause.** The command took the option from the other commands, and never looked at it.

**Fix.** It fails unless the saved handovers include the trusted one, as `receipt verify` does. It costs nothing.

**Test.** The last case of `evidence_convicts_offline_and_a_false_accusation_does_not`, which failed before.

**Review.** Every other command that takes the option checks it too, by itself or through its client.
