# restore-10 and known-38: a renewed receipt fails again

**Found by** a test of restores from outside (restore-10), and a reading of the project's records (known-38).

**How it showed.** After the upgrade from version 1, `receipt renew` exited with 0. After the next handover, `receipt verify` refused that receipt.

**Cause.** A handover of version 1 has no results root, so the new proof rests on a seal of the open epoch. Nothing asked whether it would last.

**Fix of restore-10.** `renew` exits with 6 if the receipt's epoch has ended and the proof is under no handover. Whenever a proof will not last, also for "expired", it says so, and its JSON has `lasting`.
Python has `Receipt.lasting` and Java `isLasting()`, as Rust had `is_under_handover()`.

**Test.** `upgrade_verdicts::a_renewal_after_the_upgrade_from_version_1_succeeds_only_once_it_lasts`.

## What stays open: known-38

A proof that rests on a committee's signatures must be fetched again once that committee has retired: a receipt once, one of version 1 after the second handover, and an expiry or a balance after each.

No saved file can avoid that. A verifier that knows the next handover cannot tell signatures from before it from those that stolen retired keys made after it. Only that handover's root tells, and the path to it does not exist yet when the file is saved.

Whoever had the file before the handover does know, by their own records, and `verify` takes that as `--received`. We gave `receipt verify` the same option, and took it out again.
A test showed that it passes a receipt which an accepted loss has undone, and a handover does not say whether it follows a loss. `verify --received` had the same fault ([twice-4](twice-4-a-proof-that-a-loss-has-undone.md)).

For version 1 we weighed a second handover at once after the upgrade. Its root would void every saved receipt of version 1 at the upgrade itself, which promises to leave them as they are. Step 6 brings that handover when the members choose.

**Marked test.** `upgrade_verdicts::the_first_renewal_after_the_upgrade_from_version_1_outlasts_the_next_handover`.
